package org.reachline.model.canonical;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import org.reachline.model.Configuration;
import org.reachline.model.ControllerParts;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.canonical.TaskOrder.NetOrder;

/** One configuration's part of a task's graph. */
final class NetGraph {
    private final LabelledGraph graph;

    private final int root;
    private final int[] places;
    private final int[] transitions;
    private final int[] invariants;
    private final List<Instance> outermost;
    private final IdentityHashMap<Instance, Integer> instances = new IdentityHashMap<>();

    NetGraph(LabelledGraph graph, Configuration configuration, boolean entry) {
        this.graph = graph;

        root = graph.addVertex(Role.CONFIGURATION.hash(entry ? 1 : 0));
        places = configuration.places().stream()
                .mapToInt(place -> graph.addVertex(Role.PLACE.hash(place.tokens())))
                .toArray();
        transitions = configuration.transitions().stream()
                .mapToInt(transition -> graph.addVertex(Role.TRANSITION.hash(
                        transition.anytime() ? 2 : TaskWriter.needsAllOfSeveral(transition) ? 1 : 0)))
                .toArray();
        for (int index = 0; index < transitions.length; index++) {
            addArcs(transitions[index], configuration.transitions().get(index));
        }
        invariants = new int[configuration.invariants().size()];
        for (int index = 0; index < invariants.length; index++) {
            invariants[index] = addPart(root, Role.INVARIANT.hash());
            addFormula(invariants[index], configuration.invariants().get(index).formula());
        }
        outermost = ControllerParts.instancesOf(configuration);
        addInstances(root, outermost);
    }

    int root() {
        return root;
    }

    int place(int index) {
        return places[index];
    }

    int transition(int index) {
        return transitions[index];
    }

    /** Hangs a formula over this configuration's places below a vertex. */
    void addFormula(int parent, Formula formula) {
        switch (formula) {
            case Formula.Not not -> addOperands(parent, Role.NOT, List.of(not.operand()));
            case Formula.And and -> addOperands(parent, Role.AND, and.operands());
            case Formula.Or or -> addOperands(parent, Role.OR, or.operands());
            case Formula.Comparison comparison -> {
                int vertex = addPart(parent, Role.COMPARISON.hash(TaskWriter.code(comparison.relation())));
                addSum(vertex, comparison.left(), 0);
                addSum(vertex, comparison.right(), TaskWriter.commutes(comparison.relation()) ? 0 : 1);
            }
        }
    }

    NetOrder order(int[] ranks) {
        List<Instance> ordered = new ArrayList<>();
        listByRank(outermost, ranks, ordered);
        int[] placeOrder = byRank(ordered, Instance::places, places, ranks);
        int[] transitionOrder = byRank(ordered, Instance::transitions, transitions, ranks);
        checkArgument(
                placeOrder.length == places.length && transitionOrder.length == transitions.length,
                "every place and transition must belong to one instance");
        return new NetOrder(
                ordered,
                Permutation.of(placeOrder),
                Permutation.of(transitionOrder),
                Permutation.byRank(invariants, ranks));
    }

    /** Lists the items of each instance in turn. */
    private static int[] byRank(
            List<Instance> owners, Function<Instance, List<Integer>> items, int[] vertices, int[] ranks) {
        IntArrayList all = new IntArrayList(vertices.length);
        IntComparator byRank = (one, other) -> Integer.compare(ranks[vertices[one]], ranks[vertices[other]]);
        for (Instance owner : owners) {
            int start = all.size();
            all.addAll(items.apply(owner));
            IntArrays.quickSort(all.elements(), start, all.size(), byRank);
        }
        return all.toIntArray();
    }

    private void listByRank(List<Instance> siblings, int[] ranks, List<Instance> ordered) {
        List<Instance> sorted = new ArrayList<>(siblings);
        sorted.sort(Comparator.comparingInt(instance -> ranks[requireNonNull(instances.get(instance))]));
        for (Instance instance : sorted) {
            ordered.add(instance);
            listByRank(instance.children(), ranks, ordered);
        }
    }

    private void addInstances(int parent, List<Instance> siblings) {
        for (Instance instance : siblings) {
            int vertex = addPart(parent, Role.INSTANCE.hash());
            instances.put(instance, vertex);
            instance.places().forEach(place -> graph.addEdge(vertex, places[place], Role.PART.hash()));
            instance.transitions().forEach(own -> graph.addEdge(vertex, transitions[own], Role.PART.hash()));
            addInstances(vertex, instance.children());
        }
    }

    private void addArcs(int vertex, Transition transition) {
        for (Transition.Take take : transition.takes()) {
            long label = Role.TAKE.hash(Hashes.of(take.weight(), take.earliest(), take.latest()));
            graph.addEdge(vertex, places[take.place()], label);
        }
        for (Transition.Put put : transition.puts()) {
            graph.addEdge(vertex, places[put.place()], Role.PUT.hash(put.weight()));
        }
        transition.guard().forEach(part -> addCondition(vertex, part));
        for (List<Integer> drivers : transition.triggers()) {
            int trigger = addPart(vertex, Role.TRIGGER.hash());
            drivers.forEach(driver -> graph.addEdge(trigger, transitions[driver], Role.SOURCE.hash()));
        }
    }

    private void addCondition(int parent, TokenCondition condition) {
        switch (condition) {
            case Transition.Test test -> {
                int tested = test.place() == Transition.Test.NO_PLACE ? root : places[test.place()];
                graph.addEdge(parent, tested, Role.TEST.hash(test.atLeast() ? test.threshold() : ~test.threshold()));
            }
            case TokenCondition.Junction junction -> {
                int vertex = addPart(parent, (junction.needsAll() ? Role.AND : Role.OR).hash());
                junction.operands().forEach(operand -> addCondition(vertex, operand));
            }
        }
    }

    private void addOperands(int parent, Role operator, List<Formula> operands) {
        int vertex = addPart(parent, operator.hash());
        operands.forEach(operand -> addFormula(vertex, operand));
    }

    void addSum(int parent, Formula.Sum sum, int side) {
        int vertex = addPart(parent, Role.SUM.hash(Hashes.of(side, sum.constant())));
        sum.places().forEach(place -> graph.addEdge(vertex, places[place], Role.SUM.hash()));
    }

    private int addPart(int parent, long colour) {
        int vertex = graph.addVertex(colour);
        graph.addEdge(parent, vertex, Role.PART.hash());
        return vertex;
    }
}
