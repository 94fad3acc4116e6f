package org.reachline.tools.translate;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Rules;
import org.reachline.model.Transition;

/**
 * Writes a net's steps as statements on whole numbers: the tokens {@code pn} and the clock {@code cn} of each place, and a
 * flag {@code fn} for each forced transition. A statement has one outcome, so forced transitions may not compete.
 */
final class StepStatements {
    private final Configuration net;
    private final PeerSyntax syntax;
    private final long[] clockStops;
    private final SetMultimap<Integer, Integer> driven = LinkedHashMultimap.create();

    StepStatements(Model model, PeerSyntax syntax) {
        refuseUnless(
                model.configurations().size() == 1 && model.switches().isEmpty(), "several configurations or a switch");
        refuseUnless(model.rules().firing() == Rules.Firing.SINGLE, "'firing concurrent'");
        this.net = model.configurations().getFirst();
        this.syntax = syntax;
        this.clockStops = net.clockStops();
        for (int forced = 0; forced < net.transitions().size(); forced++) {
            for (List<Integer> drivers : net.transitions().get(forced).triggers()) {
                for (int driver : drivers) {
                    driven.put(driver, forced);
                }
            }
        }
    }

    static void refuseUnless(boolean fits, String feature) {
        checkArgument(fits, "a model with %s cannot be translated", feature);
    }

    String feasible(Transition transition) {
        List<String> conditions = new ArrayList<>(List.of(syntax.of(transition.enabling())));
        for (Transition.Take take : transition.takes()) {
            if (take.earliest() > 0) {
                conditions.add("c" + take.place() + ">=" + take.earliest());
            }
            if (take.hasDeadline()) {
                conditions.add("c" + take.place() + "<=" + take.latest());
            }
        }
        return syntax.all(conditions);
    }

    List<String> fire(Transition transition) {
        List<String> statements = new ArrayList<>();
        transition.takes().forEach(take -> statements.add("p%1$s=p%1$s-%2$s".formatted(take.place(), take.weight())));
        transition.puts().forEach(put -> statements.add(syntax.add(put.place(), put.weight())));
        transition
                .touchedPlaces()
                .filter(place -> clockStops[place] > 0)
                .forEach(place -> statements.add("c" + place + "=0"));
        return statements;
    }

    /** Fires all that some transitions force. It comes before their own statements, since tests see the old marking. */
    List<String> react(Set<Integer> fired, Set<Integer> leftOut) {
        Traverser<Integer> signals = Traverser.forGraph(driver -> driven.get(driver).stream()
                .filter(forced -> !leftOut.contains(forced))
                .toList());
        List<Integer> driversFirst =
                ImmutableList.copyOf(signals.depthFirstPostOrder(fired)).reverse();
        List<String> flags = new ArrayList<>();
        List<String> moves = new ArrayList<>();
        Set<Integer> taken = new HashSet<>();
        for (int index : driversFirst) {
            Transition transition = net.transitions().get(index);
            transition
                    .takes()
                    .forEach(take ->
                            refuseUnless(taken.add(take.place()), "forced transitions that take from one place"));
            if (fired.contains(index)) {
                continue;
            }
            List<String> conditions = new ArrayList<>(List.of(feasible(transition)));
            for (List<Integer> drivers : transition.neededTriggers()) {
                if (drivers.stream().noneMatch(fired::contains)) {
                    conditions.add(syntax.any(drivers.stream()
                            .filter(driversFirst::contains)
                            .map(driver -> "f" + driver)
                            .toList()));
                }
            }
            flags.add(syntax.flag("f" + index, syntax.all(conditions)));
            // Spin keeps the flags in its states, so each is cleared again.
            moves.add(syntax.guarded("f" + index, Iterables.concat(fire(transition), List.of("f" + index + "=0"))));
        }
        flags.addAll(moves);
        return flags;
    }
}
