package org.reachline.semantics.interpreter;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.model.Transition.Take;
import org.reachline.platform.concurrent.Interruption;

/**
 * Tells which tokens a transition may lose while a feasible set grows within a larger one. It may see a threat where
 * there is none, but misses none. One thread uses it.
 *
 * @param bounds by place, the most that can be taken from it, where that has been asked
 */
record Threats(
        InterpretedNet net, int[] marking, TransitionSet chosen, TransitionSet possible, Map<Integer, Long> bounds) {
    Threats(InterpretedNet net, int[] marking, TransitionSet chosen, TransitionSet possible) {
        this(net, marking, chosen, possible, new HashMap<>());
    }

    /** What one transition takes from the place in question, and what it needs of another place. */
    private record Claim(long taken, long needed) {}

    /** Returns a place that may come to lack the tokens for a transition outside both sets. */
    OptionalInt placeOf(int transition) {
        for (Take take : net.takes(transition)) {
            int place = take.place();
            long spare = left(place) - take.weight();
            if (spare < 0 || (demand(place) > spare && bounds.computeIfAbsent(place, this::bound) > spare)) {
                return OptionalInt.of(place);
            }
        }
        return OptionalInt.empty();
    }

    /** A transition that can fire only with one of some drivers may count as a part of each. */
    private long bound(int place) {
        Map<Integer, Long> own = new HashMap<>();
        Map<Integer, Long> bySoleCause = new HashMap<>();
        Map<Integer, Long> byAnyCause = new HashMap<>();
        for (int rival : possible.toList()) {
            long taken = chosen.contains(rival) ? 0 : weight(rival, place);
            if (taken > 0) {
                List<Integer> causes = contestedCauses(rival, place).orElse(List.of(rival));
                own.put(rival, taken);
                bySoleCause.merge(causes.size() == 1 ? causes.getFirst() : rival, taken, Long::sum);
                causes.forEach(cause -> byAnyCause.merge(cause, taken, Long::sum));
            }
        }
        return Stream.of(own, bySoleCause, byAnyCause)
                .distinct()
                .mapToLong(takers -> Math.min(
                        mostTaken(place, takers, Comparator.comparingLong(this::demand)),
                        mostTaken(place, takers, Comparator.comparingDouble(this::coverage))))
                .min()
                .orElseThrow();
    }

    /** Returns the nearest transitions of which one must join for this one to, and that may all lack the tokens of another place. */
    private Optional<List<Integer>> contestedCauses(int transition, int place) {
        Set<Integer> met = new LinkedHashSet<>();
        for (List<Integer> latest = List.of(transition); !latest.isEmpty(); ) {
            List<List<Integer>> needed =
                    latest.stream().map(this::fewestDrivers).toList();
            if (needed.contains(List.of())) {
                return Optional.empty();
            }
            latest = needed.stream()
                    .flatMap(List::stream)
                    .filter(cause -> met.add(cause) && !isContested(cause, place))
                    .toList();
        }
        return Optional.of(
                met.stream().filter(cause -> isContested(cause, place)).toList());
    }

    private boolean isContested(int transition, int ignoredPlace) {
        return possible.lackingPlaces(transition, marking)
                .anyMatch(other -> other != ignoredPlace && weight(transition, other) > 0);
    }

    private List<Integer> fewestDrivers(int transition) {
        return net.transition(transition).neededTriggers().stream()
                .filter(drivers -> drivers.stream().noneMatch(chosen::contains))
                .map(drivers ->
                        drivers.stream().filter(possible::contains).distinct().toList())
                .min(Comparator.comparingInt(List::size))
                .orElse(List.of());
    }

    /**
     * Bounds what those that join can take from a place. Each is counted under one other place that it needs, whose
     * tokens limit how many of them fire. The bound holds whichever place is preferred.
     */
    private long mostTaken(int place, Map<Integer, Long> takers, Comparator<Integer> preference) {
        Interruption.poll();
        Map<Integer, List<Claim>> claims = new HashMap<>();
        long most = 0;
        takers.forEach((rival, taken) -> {
            int limit = possible.lackingPlaces(rival, marking)
                    .filter(other -> other != place && weight(rival, other) > 0)
                    .boxed()
                    .min(preference)
                    .orElse(place);
            claims.computeIfAbsent(limit, _ -> new ArrayList<>()).add(new Claim(taken, weight(rival, limit)));
        });
        for (Map.Entry<Integer, List<Claim>> group : claims.entrySet()) {
            List<Claim> rivals = group.getValue();
            long leastNeeded = rivals.stream().mapToLong(Claim::needed).min().orElseThrow();
            most += rivals.stream()
                    .map(Claim::taken)
                    .sorted(Comparator.reverseOrder())
                    .limit(left(group.getKey()) / leastNeeded)
                    .reduce(0L, Long::sum);
        }
        return most;
    }

    private long weight(int transition, int place) {
        long weight = 0;
        for (Take take : net.takes(transition)) {
            weight += take.place() == place ? take.weight() : 0;
        }
        return weight;
    }

    private long left(int place) {
        return marking[place] - chosen.takenFrom(place);
    }

    private long demand(int place) {
        return possible.takenFrom(place) - chosen.takenFrom(place);
    }

    private double coverage(int place) {
        return (double) left(place) / demand(place);
    }
}
