package org.reachline.model.canonical;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ToIntFunction;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Fairness;
import org.reachline.model.StateFormula;
import org.reachline.model.canonical.ClaimFormat.Kind;

/** The claims' part of a task's graph. They tell equal instances apart, as invariants do. */
final class ClaimGraph {
    private final LabelledGraph graph;
    private final List<NetGraph> nets;

    /** A local property has a claim for each configuration, and they share the vertices of their formulas. */
    private final Map<StateFormula, Integer> ofLocalClaims = new HashMap<>();

    private final Map<Fairness, Integer> ofFairness = new HashMap<>();

    ClaimGraph(LabelledGraph graph, List<NetGraph> nets) {
        this.graph = graph;
        this.nets = nets;
    }

    /** Returns the claim's vertex. */
    int add(Claim claim) {
        ToIntFunction<StateFormula> vertexOf =
                claim.scope().isLocal() ? formula -> ofLocalClaims.computeIfAbsent(formula, this::add) : this::add;
        int vertex = switch (claim) {
            case Claim.Holds holds -> inOrder(vertex(Kind.HOLDS, 0), vertexOf, holds.formula(), holds.premise());
            case Claim.LeadsTo leads ->
                inOrder(
                        vertex(Kind.LEADS_TO, Hashes.of(leads.least(), leads.limit())),
                        vertexOf,
                        leads.trigger(),
                        leads.response());
            case Claim.Count count -> inOrder(vertex(Kind.COUNT, 0), count.formula());
            case Claim.Free free ->
                inOrder(vertex(Kind.FREE, free.fault().name().hashCode()), free.among(), free.ends());
            case Claim.Bound bound ->
                inEachNet(
                        vertex(Kind.BOUND, 0),
                        (net, part) -> nets.get(net).addSum(part, bound.sums().get(net), 0));
        };
        addScope(vertex, claim.scope());
        return vertex;
    }

    private void addScope(int claim, ClaimScope scope) {
        for (int net = 0; net < scope.presence().size(); net++) {
            if (scope.covers(net)) {
                graph.addEdge(claim, nets.get(net).root(), Role.SOURCE.hash(scope.judges(net) ? 1 : 0));
            }
        }
        if (!scope.fairness().isEmpty()) {
            graph.addEdge(claim, ofFairness.computeIfAbsent(scope.fairness(), this::addFairness), Role.PART.hash(0));
        }
        if (scope.progressing()) {
            graph.addEdge(claim, graph.addVertex(Role.OPERAND.hash()), Role.PART.hash(3));
        }
    }

    private int addFairness(Fairness lines) {
        int vertex = graph.addVertex(Role.OPERAND.hash());
        lines.fair().forEach(steps -> graph.addEdge(vertex, add(steps), Role.PART.hash(1)));
        lines.rare().forEach(steps -> graph.addEdge(vertex, add(steps), Role.PART.hash(2)));
        return vertex;
    }

    private int add(StateFormula formula) {
        return switch (formula) {
            case StateFormula.Marking marking ->
                inEachNet(
                        vertex(Kind.MARKING, 0),
                        (net, part) -> nets.get(net)
                                .addFormula(part, marking.formulas().get(net)));
            case StateFormula.Fires fires ->
                inEachNet(
                        vertex(Kind.FIRES, 0),
                        (net, part) -> fires.transitions()
                                .get(net)
                                .forEach(
                                        own -> graph.addEdge(part, nets.get(net).transition(own), Role.PART.hash())));
            case StateFormula.FiresUnless either ->
                inOrder(vertex(Kind.FIRES_UNLESS, 0), either.steps(), either.excuse());
            case StateFormula.Deadlock _ -> vertex(Kind.DEADLOCK, 0);
            case StateFormula.Not not -> inOrder(vertex(Kind.NOT, 0), not.operand());
            case StateFormula.And and -> {
                int vertex = vertex(Kind.AND, 0);
                and.operands().forEach(operand -> graph.addEdge(vertex, add(operand), Role.PART.hash()));
                yield vertex;
            }
            case StateFormula.ExistsNext next -> inOrder(vertex(Kind.EXISTS_NEXT, 0), next.operand());
            case StateFormula.ExistsUntil until -> inOrder(vertex(Kind.EXISTS_UNTIL, 0), until.through(), until.goal());
            case StateFormula.AllUntil until -> inOrder(vertex(Kind.ALL_UNTIL, 0), until.through(), until.goal());
        };
    }

    private int vertex(Kind kind, long detail) {
        return graph.addVertex(Role.CLAIM.hash(Hashes.of(kind.name().hashCode(), detail)));
    }

    private int inOrder(int vertex, StateFormula... operands) {
        return inOrder(vertex, this::add, operands);
    }

    private int inOrder(int vertex, ToIntFunction<StateFormula> vertexOf, StateFormula... operands) {
        for (int index = 0; index < operands.length; index++) {
            graph.addEdge(vertex, vertexOf.applyAsInt(operands[index]), Role.OPERAND.hash(index));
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
