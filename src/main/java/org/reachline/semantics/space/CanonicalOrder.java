package org.reachline.semantics.space;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.canonical.LabelledGraph;
import org.reachline.semantics.space.LocalTransition.Trigger;

/**
 * An order of a local net's places, transitions and inputs that does not depend on the order they were declared in.
 * Spaces are keyed by the whole reordered net, so a poor order could cost a miss but never an answer.
 */
final class CanonicalOrder {
    private enum Tag {
        PLACE,
        INPUT,
        TRANSITION,
        NO_PLACE,
        TRIGGER,
        TAKE,
        PUT,
        TEST,
        CONDITION,
        DRIVER,
        JUNCTION
    }

    private static final long MIXER = 0x9E3779B97F4A7C15L;

    private final LabelledGraph graph = new LabelledGraph();
    private final int firstInput;
    private final int firstTransition;
    private final int noPlace;
    private final int[] ranks;

    CanonicalOrder(LocalNet net) {
        firstInput = net.tokens().size();
        firstTransition = firstInput + net.inputs();
        net.tokens().forEach(tokens -> graph.addVertex(label(Tag.PLACE, tokens)));
        IntStream.range(0, net.inputs()).forEach(_ -> graph.addVertex(label(Tag.INPUT)));
        net.transitions().forEach(_ -> graph.addVertex(label(Tag.TRANSITION)));
        noPlace = graph.addVertex(label(Tag.NO_PLACE));
        for (int index = 0; index < net.transitions().size(); index++) {
            connect(firstTransition + index, net.transitions().get(index));
        }
        ranks = graph.canonicalRanks();
    }

    <T> List<T> ofPlaces(List<T> places) {
        return sorted(places, 0);
    }

    <T> List<T> ofInputs(List<T> inputs) {
        return sorted(inputs, firstInput);
    }

    <T> List<T> ofTransitions(List<T> transitions) {
        return sorted(transitions, firstTransition);
    }

    private void connect(int vertex, LocalTransition transition) {
        for (Transition.Take take : transition.takes()) {
            graph.addEdge(take.place(), vertex, label(Tag.TAKE, take.weight(), take.earliest(), take.latest()));
        }
        for (Transition.Put put : transition.puts()) {
            graph.addEdge(vertex, put.place(), label(Tag.PUT, put.weight()));
        }
        transition.tests().forEach(test -> connect(vertex, test));
        for (Literal condition : transition.conditions()) {
            graph.addEdge(firstInput + condition.input(), vertex, label(Tag.CONDITION, condition.holds() ? 1 : 0));
        }
        for (Trigger trigger : transition.triggers()) {
            int junction = graph.addVertex(label(Tag.TRIGGER));
            graph.addEdge(junction, vertex, label(Tag.TRIGGER));
            trigger.drivers().forEach(driver -> graph.addEdge(firstTransition + driver, junction, label(Tag.DRIVER)));
            if (trigger.input() != Trigger.NO_INPUT) {
                graph.addEdge(firstInput + trigger.input(), junction, label(Tag.DRIVER));
            }
        }
    }

    private void connect(int reader, TokenCondition condition) {
        switch (condition) {
            case Transition.Test test -> {
                int place = test.place() == Transition.Test.NO_PLACE ? noPlace : test.place();
                graph.addEdge(place, reader, label(Tag.TEST, test.threshold(), test.atLeast() ? 1 : 0));
            }
            case TokenCondition.Junction junction -> {
                int vertex = graph.addVertex(label(Tag.JUNCTION, junction.needsAll() ? 1 : 0));
                graph.addEdge(vertex, reader, label(Tag.JUNCTION));
                junction.operands().forEach(operand -> connect(vertex, operand));
            }
        }
    }

    private <T> List<T> sorted(List<T> items, int firstVertex) {
        return IntStream.range(0, items.size())
                .boxed()
                .sorted(Comparator.comparingInt(index -> ranks[firstVertex + index]))
                .map(items::get)
                .toList();
    }

    private static long label(Tag tag, long... values) {
        long label = tag.name().hashCode();
        for (long value : values) {
            label = Long.rotateLeft(label * MIXER, Integer.SIZE) + value;
        }
        return label;
    }
}
