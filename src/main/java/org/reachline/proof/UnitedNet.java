package org.reachline.proof;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Location;
import org.reachline.model.Place;
import org.reachline.model.StateFormula.Fires;
import org.reachline.model.Transition;
import org.reachline.model.Transition.Put;
import org.reachline.model.Transition.Take;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.proof.cover.Logic;
import org.reachline.proof.line.ModeOfLine;
import org.reachline.proof.line.StationLine;
import org.reachline.semantics.warning.TimeLockProof;

/** The transitions of some modes in one net over the line's places, so that any of them may fire after any other. Immutable. */
final class UnitedNet {
    private final List<Member> members = new ArrayList<>();
    /** For each member, all that drive it in any of the modes. */
    private final List<Set<Integer>> drivers = new ArrayList<>();
    /** By mode and transition, the member. */
    private final Map<Integer, int[]> membersIn = new HashMap<>();

    /** By place, the least and the most declared tokens among the modes that have it. */
    private final int[] leastTokens;

    private final int[] mostTokens;

    /**
     * A transition, without what does not matter within one instant.
     *
     * @param delayed whether some window opens late. It restarts that clock, so it fires at most once in an instant, and not at a start.
     */
    private record Member(
            String name, List<Take> takes, List<Put> puts, Formula guard, boolean forced, boolean delayed) {}

    /** @param rare transitions that a path has stopped firing, which count as delayed */
    UnitedNet(StationLine line, Collection<Integer> modes, List<Fires> rare) {
        leastTokens = new int[line.placeCount()];
        mostTokens = new int[line.placeCount()];
        Arrays.fill(leastTokens, Integer.MAX_VALUE);
        Map<Member, Integer> indexes = new HashMap<>();
        for (int number : modes.stream().sorted().toList()) {
            ModeOfLine mode = line.mode(number);
            BitSet stopped = new BitSet();
            rare.forEach(steps -> steps.transitions().get(number).forEach(stopped::set));
            Interruption.poll();
            for (int place : mode.linePlaces()) {
                leastTokens[place] = Math.min(leastTokens[place], mode.tokens()[place]);
                mostTokens[place] = Math.max(mostTokens[place], mode.tokens()[place]);
            }
            int[] own = IntStream.range(0, mode.stationOf().length)
                    .map(index -> indexes.computeIfAbsent(memberOf(mode, index, stopped.get(index)), this::add))
                    .toArray();
            membersIn.put(number, own);
            for (int index = 0; index < own.length; index++) {
                Set<Integer> all = drivers.get(own[index]);
                mode.net().transitions().get(index).triggers().forEach(some -> some.forEach(one -> all.add(own[one])));
            }
        }
        Arrays.setAll(leastTokens, place -> Math.min(leastTokens[place], mostTokens[place]));
    }

    private static Member memberOf(ModeOfLine mode, int index, boolean stopped) {
        Transition real = mode.net().transitions().get(index);
        int[] places = mode.linePlaces();
        return new Member(
                real.name(),
                real.takes().stream()
                        .map(take -> new Take(places[take.place()], take.weight(), 0, Take.INFINITY))
                        .toList(),
                real.puts().stream()
                        .map(put -> new Put(places[put.place()], put.weight()))
                        .toList(),
                mode.guards().get(index).whole(),
                !real.spontaneous(),
                stopped || real.takes().stream().anyMatch(take -> take.earliest() > 0));
    }

    private int add(Member member) {
        members.add(member);
        drivers.add(new TreeSet<>());
        return members.size() - 1;
    }

    /** Returns the transitions of one of its modes that are some members. */
    List<Integer> transitionsOf(BitSet some, int mode) {
        int[] own = requireNonNull(membersIn.get(mode));
        return IntStream.range(0, own.length)
                .filter(index -> some.get(own[index]))
                .boxed()
                .toList();
    }

    /** Returns the members that can fire twice in one instant, as far as their own arcs and guards tell. */
    BitSet undelayed() {
        BitSet undelayed = new BitSet();
        for (int index = 0; index < members.size(); index++) {
            Member member = members.get(index);
            undelayed.set(index, !member.delayed && !member.guard.equals(Logic.FALSE));
        }
        return undelayed;
    }

    /**
     * Returns those of some members that may fire infinitely often while no others do.
     *
     * @param unknown places that switches may fill and empty at any time
     * @param growing places that are not known to be bounded
     */
    BitSet recurring(BitSet candidates, BitSet unknown, BitSet growing, KeptWork kept) {
        // A place whose declared tokens vary gets two, so that it is taken for no part of a machine with one token.
        List<Place> places = IntStream.range(0, mostTokens.length)
                .mapToObj(place -> new Place(
                        "", leastTokens[place] == mostTokens[place] && !unknown.get(place) ? mostTokens[place] : 2))
                .toList();
        List<Transition> transitions = new ArrayList<>();
        IntStream.range(0, members.size()).mapToObj(this::transitionOf).forEach(transitions::add);
        unknown.stream().forEach(place -> {
            transitions.add(freeTransition(List.of(new Take(place, 1, 0, Take.INFINITY)), List.of()));
            transitions.add(freeTransition(List.of(), List.of(new Put(place, 1))));
        });
        Configuration net = new Configuration("", places, transitions, List.of(), List.of(), Location.NONE);
        BitSet free = (BitSet) candidates.clone();
        free.set(members.size(), transitions.size());
        // The net has no times, so the products of one line share it.
        return kept.get(
                        List.of(UnitedNet.class, CoverKeys.digestOf(List.of(places, transitions, growing, free))),
                        () -> TimeLockProof.loopsOf(net, growing, free::get),
                        loops -> loops)
                .get(0, members.size());
    }

    private static Transition freeTransition(List<Take> takes, List<Put> puts) {
        return new Transition("", takes, puts, List.of(), List.of(), false, false, Location.NONE);
    }

    private Transition transitionOf(int index) {
        Member member = members.get(index);
        return new Transition(
                member.name,
                member.takes,
                member.puts,
                Logic.toGuard(member.guard).conjuncts(),
                member.forced ? List.of(List.copyOf(drivers.get(index))) : List.of(),
                false,
                false,
                Location.NONE);
    }

    /** Returns what may happen in the instant in which some places have got their declared tokens, if only some members fire. */
    FirstInstant afterStartOf(BitSet places, BitSet candidates) {
        return new FirstInstant(places, candidates);
    }

    /** Errs towards more happening, and knows nothing of the places that were not started. */
    final class FirstInstant {
        /** The places that may have more tokens than declared, and those that may have fewer. */
        private final BitSet filled = new BitSet();

        private final BitSet emptied = new BitSet();
        private final BitSet firing = new BitSet();

        private FirstInstant(BitSet started, BitSet candidates) {
            filled.set(0, mostTokens.length);
            filled.andNot(started);
            emptied.or(filled);
            for (int before = -1; before != firing.cardinality(); ) {
                Interruption.poll();
                before = firing.cardinality();
                candidates.stream()
                        .filter(index -> !firing.get(index) && mayFire(index))
                        .forEach(this::fire);
            }
        }

        private boolean mayFire(int index) {
            Member member = members.get(index);
            return member.takes.stream().allMatch(take -> mayHave(take.place(), take.weight()))
                    && mayBe(true, member.guard)
                    && (!member.forced || drivers.get(index).stream().anyMatch(firing::get));
        }

        private void fire(int index) {
            firing.set(index);
            members.get(index).takes.forEach(take -> emptied.set(take.place()));
            members.get(index).puts.forEach(put -> filled.set(put.place()));
        }

        private boolean mayHave(int place, long tokens) {
            return filled.get(place) || mostTokens[place] >= tokens;
        }

        /** Whether a step, or a start in another mode, may give some of the started places other tokens. */
        boolean mayChange(BitSet places) {
            return places.stream()
                    .anyMatch(place ->
                            filled.get(place) || emptied.get(place) || leastTokens[place] != mostTokens[place]);
        }

        boolean mayBe(boolean value, Formula formula) {
            return switch (formula) {
                case Formula.Not(Formula operand) -> mayBe(!value, operand);
                case Formula.And(List<Formula> operands) -> mayBe(value, operands, value);
                case Formula.Or(List<Formula> operands) -> mayBe(value, operands, !value);
                case Formula.Comparison(Formula.Sum left, Formula.Relation relation, Formula.Sum right) -> {
                    if (relation != Formula.Relation.AT_LEAST
                            || left.places().size() != 1
                            || !right.places().isEmpty()) {
                        yield true;
                    }
                    int place = left.places().getFirst();
                    long tokens = right.constant() - left.constant();
                    yield value ? mayHave(place, tokens) : emptied.get(place) || leastTokens[place] < tokens;
                }
            };
        }

        private boolean mayBe(boolean value, List<Formula> operands, boolean all) {
            return all
                    ? operands.stream().allMatch(operand -> mayBe(value, operand))
                    : operands.stream().anyMatch(operand -> mayBe(value, operand));
        }
    }
}
