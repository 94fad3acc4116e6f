package org.reachline.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A transition with its signals resolved.
 *
 * @param triggers the drivers of each {@code on} name; an unconnected input has none. Empty when spontaneous.
 * @param needsAllTriggers whether the names are joined by {@code and}
 * @param anytime whether it is spontaneous and never due
 */
public record Transition(
        String name,
        List<Take> takes,
        List<Put> puts,
        List<Test> tests,
        List<List<Integer>> triggers,
        boolean needsAllTriggers,
        boolean anytime,
        Location location) {
    public Transition {
        takes = List.copyOf(takes);
        puts = List.copyOf(puts);
        tests = List.copyOf(tests);
        List<List<Integer>> copies = new ArrayList<>(triggers);
        copies.replaceAll(List::copyOf);
        triggers = List.copyOf(copies);
    }

    public boolean spontaneous() {
        return triggers.isEmpty();
    }

    /** Whether the line fires it by itself, once it is feasible: it is spontaneous, and not {@code anytime}. */
    public boolean fallsDue() {
        return spontaneous() && !anytime;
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
    public record Test(int place, int threshold, boolean atLeast) {
        /** Stands for the source of an unconnected condition: a place that is always empty. */
        public static final int NO_PLACE = -1;

        public boolean holds(int[] marking) {
            return ((place == NO_PLACE ? 0 : marking[place]) >= threshold) == atLeast;
        }

        /** Whether it holds in a marking, or reads one of some places whose tokens are not known. */
        public boolean mayHold(int[] marking, BitSet unknown) {
            return holds(marking) || (place != NO_PLACE && unknown.get(place));
        }
    }
}
