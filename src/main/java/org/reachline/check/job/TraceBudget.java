package org.reachline.check.job;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.reachline.model.task.FiringBudget;
import org.reachline.model.task.Goal;
import org.reachline.model.task.ShortestTraces;
import org.reachline.model.task.Witness;

/** Limits the moves that one job holds in its witnesses, however many tasks it has. Not thread-safe. */
final class TraceBudget {
    private final FiringBudget firings = new FiringBudget();
    private final ShortestTraces<Witness> findings;
    /** The lengths of the findings' traces that gave way. */
    private final Map<Goal, Integer> gaveWay = new HashMap<>();

    private final int mostMoves;
    private long movesLeft;

    /** No trace of more than {@code mostMoves} is admitted. */
    TraceBudget(int mostMoves) {
        this.mostMoves = mostMoves;
        movesLeft = 2L * mostMoves;
        // Twice the limit, since a finding may come from two tasks.
        findings = new ShortestTraces<>(2L * mostMoves, 2L * Witness.MAX_FIRINGS);
    }

    /** Leaves a trace out if it needs more than half of what is left, so that short ones find room to the end. */
    Witness admit(Witness witness) {
        if (witness.moves().size() > movesLeft / 2 || !firings.admit(witness.moves())) {
            return witness.withoutMoves();
        }
        movesLeft -= witness.moves().size();
        return witness;
    }

    /** Does the same for an exit. Another trace passes unless it is too long by itself, and must then be {@link #hold held}. */
    Witness admitFromAnswer(Witness witness) {
        if (witness.goal().kind() == Goal.Kind.EXIT) {
            return admit(witness);
        }
        return witness.moves().size() > mostMoves ? witness.withoutMoves() : witness;
    }

    /** Takes in an answer's findings. Returns the very witnesses, of this answer or earlier ones, that must give way to shorter ones. */
    Set<Witness> hold(PartAnswer answer) {
        Set<Witness> longest = Sets.newIdentityHashSet();
        Stream.concat(answer.findings(), answer.timeLocks())
                .forEach(witness -> longest.addAll(findings.add(witness, witness.moves())));
        longest.forEach(witness -> gaveWay.merge(witness.goal(), witness.moves().size(), Math::min));
        return longest;
    }

    boolean gaveWay(Goal goal) {
        return gaveWay.containsKey(goal);
    }

    /** Returns the goals whose traces gave way here, and yet fit into a result. The shortest findings come first, and the ends last. */
    List<Goal> withRoomAmong(List<Witness> findings, List<Witness> plannedEnds) {
        ToIntFunction<Witness> length = witness -> witness.traceLeftOut()
                ? gaveWay.getOrDefault(witness.goal(), Integer.MAX_VALUE)
                : witness.moves().size();
        List<Goal> fitting = new ArrayList<>();
        int room = mostMoves;
        for (Witness witness : Stream.of(findings, plannedEnds)
                .flatMap(equals -> equals.stream().sorted(Comparator.comparingInt(length)))
                .toList()) {
            if (length.applyAsInt(witness) <= room) {
                room -= length.applyAsInt(witness);
                if (witness.traceLeftOut()) {
                    fitting.add(witness.goal());
                }
            }
        }
        return fitting;
    }

    /** Returns an unused budget of the same size. */
    TraceBudget another() {
        return new TraceBudget(mostMoves);
    }
}
