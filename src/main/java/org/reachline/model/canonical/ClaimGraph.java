package org.reachline.model.canonical;

import java.util.List;
import java.util.function.BiConsumer;
import org.reachline.model.Claim;
import org.reachline.model.StateFormula;

/** The claims' part of a task's graph. They tell equal instances apart, as invariants do. */
record ClaimGraph(LabelledGraph graph, List<NetGraph> nets) {
    /** Returns the claim's vertex. */
    int add(Claim claim) {
        return switch (claim) {
            case Claim.Holds holds -> inOrder(vertex(claim, 0), holds.formula());
            case Claim.LeadsTo leads -> inOrder(vertex(claim, leads.limit()), leads.trigger(), leads.response());
            case Claim.Count count -> inOrder(vertex(claim, 0), count.formula());
            case Claim.Free free -> inOrder(vertex(claim, free.fault().name().hashCode()), free.among(), free.ends());
            case Claim.Bound bound ->
                inEachNet(
                        vertex(claim, 0),
                        (net, part) -> nets.get(net).addSum(part, bound.sums().get(net), 0));
        };
    }

    private int add(StateFormula formula) {
        int vertex = vertex(formula, 0);
        return switch (formula) {
            case StateFormula.Marking marking ->
                inEachNet(
                        vertex,
                        (net, part) -> nets.get(net)
                                .addFormula(part, marking.formulas().get(net)));
            case StateFormula.Fires fires ->
                inEachNet(
                        vertex,
                        (net, part) -> fires.transitions()
                                .get(net)
                                .forEach(
                                        own -> graph.addEdge(part, nets.get(net).transition(own), Role.PART.hash())));
            case StateFormula.Deadlock _ -> vertex;
            case StateFormula.Not not -> inOrder(vertex, not.operand());
            case StateFormula.And and -> {
                and.operands().forEach(operand -> graph.addEdge(vertex, add(operand), Role.PART.hash()));
                yield vertex;
            }
            case StateFormula.ExistsNext next -> inOrder(vertex, next.operand());
            case StateFormula.ExistsUntil until -> inOrder(vertex, until.through(), until.goal());
            case StateFormula.AllUntil until -> inOrder(vertex, until.through(), until.goal());
        };
    }

    private int vertex(Object kind, long detail) {
        return graph.addVertex(
                Role.CLAIM.hash(Hashes.of(kind.getClass().getSimpleName().hashCode(), detail)));
    }

    private int inOrder(int vertex, StateFormula... operands) {
        for (int index = 0; index < operands.length; index++) {
            graph.addEdge(vertex, add(operands[index]), Role.OPERAND.hash(index));
        }
        return vertex;
    }

    /** Gives a vertex one part for each configuration. {@code fill} gets the configuration's index and the part. */
    private int inEachNet(int vertex, BiConsumer<Integer, Integer> fill) {
        for (int net = 0; net < nets.size(); net++) {
            int part = graph.addVertex(Role.OPERAND.hash());
            graph.addEdge(vertex, part, Role.PART.hash());
            graph.addEdge(part, nets.get(net).root(), Role.SOURCE.hash());
            fill.accept(net, part);
        }
        return vertex;
    }
}
