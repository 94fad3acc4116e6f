package org.reachline.proof.cover;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.reachline.model.Formula;
import org.reachline.model.Transition.Put;
import org.reachline.model.Transition.Take;
import org.reachline.model.canonical.LabelledGraph;
import org.reachline.proof.cover.CoverTransition.Origin;
import org.reachline.proof.cover.CoverTransition.Start;

/**
 * Finds the swaps of a cover: the ways to exchange two of its parts that leave it the same, such as two equal stations with the places that
 * serve them. It draws all that the cover says as a graph. Each record is taken apart by a pattern, so a new component cannot be forgotten. Use once.
 */
final class CoverStructure {
    private final LabelledGraph graph = new LabelledGraph();

    /** Numbers the colours and the labels, so that different ones never pass for equal. */
    private final Map<List<?>, Integer> numbers = new HashMap<>();

    private final int[] places;
    private final int[] modes;
    private final int[] facts;
    private final int[] signals;
    private final int[] ports;

    /** What no swap may move. */
    record Fixed(List<Integer> facts, List<Integer> signals, List<Integer> ports) {
        static final Fixed NOTHING = new Fixed(List.of(), List.of(), List.of());
    }

    private CoverStructure(CoverNet net, Fixed fixed) {
        CoverMode first = net.modes().getFirst();
        places = net.tokenLimits().stream()
                .mapToInt(limit -> vertex("place", limit))
                .toArray();
        modes = IntStream.range(0, net.modes().size())
                .map(mode -> vertex("mode", net.entries().get(mode)))
                .toArray();
        facts = vertices("fact", first.facts().size(), fixed.facts);
        signals = vertices("signal", first.signals().size(), fixed.signals);
        ports = vertices("port", first.ports().size(), fixed.ports);
        IntStream.range(0, modes.length)
                .forEach(mode -> addMode(modes[mode], net.modes().get(mode)));
        net.switches().forEach(this::addSwitch);
        net.surePaths().forEach(this::addSurePath);
    }

    static List<CoverRenaming> swapsOf(CoverNet net, Fixed fixed) {
        CoverStructure drawn = new CoverStructure(net, fixed);
        return drawn.graph.swapsOfFirst(net.placeCount()).stream()
                .map(images -> new CoverRenaming(
                        among(drawn.places, images),
                        among(drawn.modes, images),
                        among(drawn.facts, images),
                        among(drawn.signals, images)))
                .toList();
    }

    /** Takes vertices with consecutive numbers, and returns where among them each one's image is. */
    private static int[] among(int[] vertices, int[] images) {
        return IntStream.of(vertices)
                .map(vertex -> images[vertex] - vertices[0])
                .toArray();
    }

    private int[] vertices(String kind, int count, List<Integer> fixed) {
        return IntStream.range(0, count)
                .map(index -> vertex(kind, fixed.contains(index) ? index : -1))
                .toArray();
    }

    private int vertex(Object... colour) {
        return graph.addVertex(numberOf(colour));
    }

    private void link(int from, int to, Object... label) {
        graph.addEdge(from, to, numberOf(label));
    }

    private int numberOf(Object[] parts) {
        return numbers.computeIfAbsent(List.of(parts), _ -> numbers.size());
    }

    private int part(int whole, Object... colour) {
        int part = vertex(colour);
        link(whole, part, "part");
        return part;
    }

    private void addMode(int mode, CoverMode whole) {
        if (whole
                instanceof
                CoverMode(
                        List<Integer> tokens,
                        List<CoverTransition> transitions,
                        Map<Integer, Integer> caps,
                        List<CoverMode.Port> ownPorts,
                        List<CoverMode.Option> options,
                        Formula urgent,
                        Formula mayBeFrozen,
                        Formula impossible,
                        boolean timeDiverges,
                        List<Formula> ownFacts,
                        List<List<Integer>> ownSignals)) {
            IntStream.range(0, places.length)
                    .filter(place -> tokens.get(place) > 0)
                    .forEach(place -> link(mode, places[place], "tokens", tokens.get(place)));
            caps.forEach((place, cap) -> link(mode, places[place], "cap", cap));
            addFormula(part(mode, "urgent"), urgent);
            addFormula(part(mode, "frozen"), mayBeFrozen);
            addFormula(part(mode, "impossible"), impossible);
            part(mode, "time diverges", timeDiverges);
            int[] optionVertices =
                    options.stream().mapToInt(option -> addOption(mode, option)).toArray();
            int[] own =
                    transitions.stream().mapToInt(_ -> part(mode, "transition")).toArray();
            IntStream.range(0, own.length)
                    .forEach(index -> addTransition(own[index], transitions.get(index), own, optionVertices));
            IntStream.range(0, facts.length)
                    .forEach(fact -> addFormula(meaningOf(facts[fact], mode), ownFacts.get(fact)));
            IntStream.range(0, signals.length)
                    .forEach(signal -> addMembers(meaningOf(signals[signal], mode), ownSignals.get(signal), own));
            IntStream.range(0, ports.length)
                    .forEach(port -> addPort(meaningOf(ports[port], mode), ownPorts.get(port), own));
        }
    }

    private int addOption(int mode, CoverMode.Option whole) {
        int vertex = part(mode, "option");
        if (whole instanceof CoverMode.Option(Formula enabled, int waitsOn)) {
            addFormula(vertex, enabled);
            if (waitsOn != CoverQuery.NONE) {
                link(vertex, places[waitsOn], "waits on");
            }
        }
        return vertex;
    }

    /** Adds the vertex for what a fact, a signal or a port is in one mode. */
    private int meaningOf(int shared, int mode) {
        int meaning = part(mode, "meaning");
        link(shared, meaning, "part");
        return meaning;
    }

    private void addMembers(int set, List<Integer> members, int[] vertices) {
        members.forEach(member -> link(set, vertices[member], "member"));
    }

    private void addTransition(int vertex, CoverTransition whole, int[] transitions, int[] options) {
        if (whole
                instanceof
                CoverTransition(
                        List<Take> takes,
                        List<Put> puts,
                        Formula guard,
                        List<List<Integer>> triggers,
                        boolean needsAllTriggers,
                        Start start,
                        Origin origin,
                        int option,
                        BitSet inputs)) {
            addFormula(part(vertex, "guard", needsAllTriggers, start, origin), guard);
            takes.forEach(
                    take -> link(vertex, places[take.place()], "take", take.weight(), take.earliest(), take.latest()));
            puts.forEach(put -> link(vertex, places[put.place()], "put", put.weight()));
            triggers.forEach(drivers -> addMembers(part(vertex, "trigger"), drivers, transitions));
            inputs.stream().forEach(port -> link(vertex, ports[port], "input"));
            if (option != CoverTransition.NO_OPTION) {
                link(vertex, options[option], "option");
            }
        }
    }

    private void addPort(int vertex, CoverMode.Port whole, int[] transitions) {
        if (whole instanceof CoverMode.Port(List<Integer> senders, boolean onInterface, var assumption)) {
            addMembers(part(vertex, "senders", onInterface), senders, transitions);
            if (assumption instanceof CoverMode.Arrivals(List<Formula> observables, List<BitSet> allowed)) {
                int arrivals = part(vertex, "arrivals", allowed);
                IntStream.range(0, observables.size())
                        .forEach(index -> addFormula(part(arrivals, "observable", index), observables.get(index)));
            }
        }
    }

    private void addSwitch(CoverSwitch whole) {
        if (whole
                instanceof
                CoverSwitch(
                        int source,
                        int target,
                        Formula mayBeOpen,
                        Formula surelyOpen,
                        BitSet kept,
                        BitSet keptClocks,
                        boolean urgent,
                        boolean mayLoop,
                        BitSet marks)) {
            int vertex = part(modes[source], "switch", urgent, mayLoop, marks);
            if (target != CoverSwitch.EXIT) {
                link(vertex, modes[target], "target");
            }
            addFormula(part(vertex, "may be open"), mayBeOpen);
            addFormula(part(vertex, "surely open"), surelyOpen);
            kept.stream().forEach(place -> link(vertex, places[place], "kept"));
            keptClocks.stream().forEach(place -> link(vertex, places[place], "kept clock"));
        }
    }

    private void addSurePath(SurePath whole) {
        if (whole instanceof SurePath(int region, int signal, int state, int opens, int operators)) {
            int vertex = part(facts[region], "sure path", opens);
            link(vertex, signals[operators], "operators");
            if (signal != CoverQuery.NONE) {
                link(vertex, signals[signal], "goal");
            }
            if (state != CoverQuery.NONE) {
                link(vertex, facts[state], "goal");
            }
        }
    }

    /** Adds a formula as a part of a vertex, and returns that vertex. */
    private int addFormula(int owner, Formula formula) {
        switch (formula) {
            case Formula.Not(Formula operand) -> addFormula(part(owner, "not"), operand);
            case Formula.And(List<Formula> operands) -> addOperands(part(owner, "and"), operands);
            case Formula.Or(List<Formula> operands) -> addOperands(part(owner, "or"), operands);
            case Formula.Comparison(Formula.Sum left, Formula.Relation relation, Formula.Sum right) -> {
                int test = part(owner, "comparison", left.constant(), relation, right.constant());
                left.places().forEach(place -> link(test, places[place], "left"));
                right.places().forEach(place -> link(test, places[place], "right"));
            }
        }
        return owner;
    }

    private void addOperands(int junction, List<Formula> operands) {
        operands.forEach(operand -> addFormula(junction, operand));
    }
}
