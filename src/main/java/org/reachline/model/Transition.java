package org.reachline.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A transition with its signals resolved.
 *
 * @param guard the parts of its {@code when}, which must all hold: plain tests, and choices that are joined by "or"
 * @param triggers the drivers of each {@code on} name; an unconnected input has none. Empty when spontaneous.
 * @param needsAllTriggers whether the names are joined by {@code and}
 * @param anytime whether it is spontaneous and never due
 */
public record Transition(
        String name,
        List<Take> takes,
        List<Put> puts,
        List<TokenCondition> guard,
        List<List<Integer>> triggers,
        boolean needsAllTriggers,
        boolean anytime,
        Location location) {
    public Transition {
        takes = List.copyOf(takes);
        puts = List.copyOf(puts);
        guard = List.copyOf(guard);
        List<List<Integer>> copies = new ArrayList<>(triggers);
        copies.replaceAll(List::copyOf);
        triggers = List.copyOf(copies);
    }

    public Transition withTakes(List<Take> others) {
        return new Transition(name, others, puts, guard, triggers, needsAllTriggers, anytime, location);
    }

    public boolean spontaneous() {
        return triggers.isEmpty();
    }

    /** Whether the line fires it by itself, once it is feasible: it is spontaneous, and not {@code anytime}. */
    public boolean fallsDue() {
        return spontaneous() && !anytime;
    }

    /** Whether no path has to fire it: it is never due, or one of some rivals falls due whenever it does, as a retry's success does. */
    public boolean canBeAvoidedBy(Stream<Transition> rivals) {
        return anytime
                || (fallsDue()
                        && rivals.anyMatch(rival -> rival.fallsDue()
                                && Set.copyOf(rival.takes).equals(Set.copyOf(takes))
                                && guard.containsAll(rival.guard)));
    }

    /** Returns sets of drivers of which a step must contain one each: names joined by {@code or} form one set. */
    public List<List<Integer>> neededTriggers() {
        return spontaneous() || needsAllTriggers
                ? triggers
                : List.of(triggers.stream().flatMap(List::stream).toList());
    }

    /** Whether it is spontaneous, or a step with these transitions would trigger it. */
    public boolean isTriggeredBy(IntPredicate inStep) {
        return neededTriggers().stream().allMatch(drivers -> drivers.stream().anyMatch(inStep::test));
    }

    /** Whether its guard holds when just these of its tests do. */
    public boolean passesIf(Predicate<Test> holding) {
        for (TokenCondition part : guard) {
            if (!part.holdsIf(holding)) {
                return false;
            }
        }
        return true;
    }

    /** Returns every test in its guard. One within a choice need not hold for it to fire. */
    public Stream<Test> tests() {
        return guard.stream().flatMap(TokenCondition::tests);
    }

    /** Returns the tests that must hold. They are its whole guard unless it has {@link #choices}. */
    public List<Test> requiredTests() {
        return guardParts(Test.class);
    }

    /** Returns the parts of its guard that are joined by "or". */
    public List<TokenCondition.Junction> choices() {
        return guardParts(TokenCondition.Junction.class);
    }

    private <T> List<T> guardParts(Class<T> kind) {
        List<T> parts = new ArrayList<>();
        for (TokenCondition part : guard) {
            if (kind.isInstance(part)) {
                parts.add(kind.cast(part));
            }
        }
        return parts;
    }

    /** Returns the places that its guard reads. */
    public IntStream testedPlaces() {
        return guard.stream().flatMapToInt(TokenCondition::places);
    }

    /** Returns the formula that holds where it is feasible alone but for its clocks. */
    public Formula enabling() {
        return new Formula.And(Stream.concat(
                        takes.stream().map(take -> new Test(take.place(), take.weight(), true)), guard.stream())
                .map(TokenCondition::formula)
                .toList());
    }

    /** Returns the places that it takes from or puts into. */
    public IntStream touchedPlaces() {
        return IntStream.concat(
                takes.stream().mapToInt(Take::place), puts.stream().mapToInt(Put::place));
    }

    /** An input arc, open while the place's clock lies in {@code [earliest, latest]}. */
    public record Take(int place, int weight, long earliest, long latest) {
        public static final long INFINITY = Long.MAX_VALUE;

        public boolean hasDeadline() {
            return latest != INFINITY;
        }

        /** Whether some of a transition's arcs has a deadline, and none has reached it. */
        public static boolean mayLinger(List<Take> takes, State state) {
            boolean anyDeadline = false;
            for (Take take : takes) {
                if (state.clocks()[take.place] >= take.latest) {
                    return false;
                }
                anyDeadline |= take.hasDeadline();
            }
            return anyDeadline;
        }

        /** Whether the place has enough tokens, and its clock lies in the window. */
        public boolean isOpen(State state) {
            long clock = state.clocks()[place];
            return state.marking()[place] >= weight && clock >= earliest && clock <= latest;
        }
    }

    /** An output arc. */
    public record Put(int place, int weight) {}

    /** Holds when {@code (tokens of place >= threshold) == atLeast}. */
    public record Test(int place, int threshold, boolean atLeast) implements TokenCondition {
        /** Stands for the source of an unconnected condition: a place that is always empty. */
        public static final int NO_PLACE = -1;

        /** The value of an unconnected condition. */
        public static final Test NEVER = new Test(NO_PLACE, 1, true);

        @Override
        public boolean holds(int[] marking) {
            return holdsWith(place == NO_PLACE ? 0 : marking[place]);
        }

        /** Whether it holds when its place has so many tokens. */
        public boolean holdsWith(int tokens) {
            return (tokens >= threshold) == atLeast;
        }

        /** False if it fails whatever the marking, as it reads an unconnected condition. */
        public boolean mayEverHold() {
            return place != NO_PLACE || holdsWith(0);
        }

        @Override
        public boolean holdsIf(Predicate<Test> holding) {
            return holding.test(this);
        }

        @Override
        public Stream<Test> tests() {
            return Stream.of(this);
        }

        @Override
        public Test negated() {
            return new Test(place, threshold, !atLeast);
        }

        @Override
        public TokenCondition map(Function<Test, TokenCondition> replacement) {
            return replacement.apply(this);
        }

        @Override
        public Formula formula() {
            return new Formula.Comparison(
                    new Formula.Sum(place == NO_PLACE ? List.of() : List.of(place), 0),
                    atLeast ? Formula.Relation.AT_LEAST : Formula.Relation.LESS,
                    new Formula.Sum(List.of(), threshold));
        }

        /** Whether it holds in a marking, or reads one of some places whose tokens are not known. */
        public boolean mayHold(int[] marking, BitSet unknown) {
            return holds(marking) || (place != NO_PLACE && unknown.get(place));
        }
    }
}
