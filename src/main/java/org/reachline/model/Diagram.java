package org.reachline.model;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** A picture of a net or of a wiring, without a layout. Arrows name their nodes by id. */
public record Diagram(String title, List<Node> nodes, List<Arrow> arrows) {
    /** What a node stands for. */
    public enum Shape {
        INSTANCE,
        PLACE,
        TRANSITION,
        PORT
    }

    /** What passes along an arrow. */
    public enum Flow {
        TOKENS,
        EVENT,
        CONDITION
    }

    public record Node(String id, Shape shape, List<String> lines) {}

    public record Arrow(String from, String to, Flow flow, List<String> lines) {}

    /** Draws a net without time and signals, as PNML gives it. */
    public static Diagram ofPlainNet(Configuration net) {
        List<Node> nodes = new ArrayList<>();
        List<Arrow> arrows = new ArrayList<>();
        IntFunction<String> place = index -> "place " + net.places().get(index).name();
        net.places()
                .forEach(one -> nodes.add(place("place " + one.name(), one.name(), Integer.toString(one.tokens()))));
        for (Transition transition : net.transitions()) {
            String id = "transition " + transition.name();
            nodes.add(new Node(id, Shape.TRANSITION, List.of(transition.name())));
            transition
                    .takes()
                    .forEach(take ->
                            arrows.add(arc(place.apply(take.place()), id, Integer.toString(take.weight()), "")));
            transition
                    .puts()
                    .forEach(put -> arrows.add(arc(id, place.apply(put.place()), Integer.toString(put.weight()), "")));
            transition
                    .tests()
                    .filter(test -> test.place() != Transition.Test.NO_PLACE)
                    .forEach(test -> arrows.add(new Arrow(
                            place.apply(test.place()),
                            id,
                            Flow.CONDITION,
                            List.of((test.atLeast() ? ">= " : "< ") + test.threshold()))));
        }
        return new Diagram(net.name(), nodes, arrows);
    }

    public static Node place(String id, String name, String tokens) {
        return new Node(
                id,
                Shape.PLACE,
                tokens.equals("0") ? List.of(name) : List.of(name, tokens.equals("1") ? "\u25CF" : "\u25CF " + tokens));
    }

    /** Returns an arc of tokens. Its interval is empty if it is the default. */
    public static Arrow arc(String from, String to, String weight, String interval) {
        return new Arrow(from, to, Flow.TOKENS, List.of(((weight.equals("1") ? "" : weight + " ") + interval).strip()));
    }
}
