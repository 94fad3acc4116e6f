package org.reachline.compose;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Meter;
import org.reachline.model.task.Witness;

/**
 * Finds the paths that take the least time, on sets. Given the work it always succeeds, but can cost many times more than counting did.
 * Either end may be much the cheaper, so a run forward and an {@link Approach} from the goal get equal work.
 */
final class QuickestPaths {
    private final SymbolicTask task;
    private final Meter meter;
    private final Reachability reachability;
    private final Map<Target, Witness> found = new HashMap<>();
    private long forwardLead;

    QuickestPaths(SymbolicTask task, Reachability reachability) {
        this.task = task;
        this.meter = task.forest.meter;
        this.reachability = reachability;
    }

    /** Returns the paths that it finds within this much work. The goals must be reachable. */
    Map<Target, Witness> to(List<Target> targets, long work) {
        task.forest.tryWithin(work, () -> {
            try (ForwardRounds forward = new ForwardRounds(task)) {
                targets.forEach(target -> race(forward, target, targets));
            }
        });
        return found;
    }

    private void race(ForwardRounds forward, Target target, List<Target> targets) {
        try (Approach approach = new Approach(task, reachability, target)) {
            while (!found.containsKey(target)) {
                long before = meter.work();
                if (forwardLead > 0) {
                    if (approach.widen()) {
                        found.put(target, follow(approach, target));
                    }
                    forwardLead -= meter.work() - before;
                } else {
                    advance(forward, targets);
                    forwardLead += meter.work() - before;
                }
            }
        }
    }

    private void advance(ForwardRounds forward, List<Target> targets) {
        forward.advance((_, starts) -> starts);
        for (Target target : targets) {
            if (!found.containsKey(target)) {
                forward.witness(target).ifPresent(witness -> found.put(target, witness));
            }
        }
    }

    private Witness follow(Approach approach, Target target) {
        try (ForwardRounds rounds = new ForwardRounds(task)) {
            Optional<Witness> witness = Optional.empty();
            for (int round = 0; witness.isEmpty(); round++) {
                int passed = round;
                rounds.advance((mode, starts) -> {
                    int useful = approach.onTheWay(passed, mode, starts);
                    return useful == Forest.EMPTY ? useful : task.forest.singleton(task.forest.first(useful));
                });
                witness = rounds.witness(target);
            }
            return witness.orElseThrow();
        }
    }
}
