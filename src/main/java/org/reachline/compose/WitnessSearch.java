package org.reachline.compose;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.compose.diagram.Forest;
import org.reachline.compose.diagram.Meter;
import org.reachline.task.Witness;

/**
 * Finds paths to goals that are known to be reachable, in three ways from the best paths to the surest. A short run
 * forward meets the near goals by the quickest paths. Random walks meet most far ones. For any goal left, either end
 * may be much the cheaper, so a run forward and an {@link Approach} from the goal get equal work until one succeeds.
 */
final class WitnessSearch {
    private final SymbolicTask task;
    private final Meter meter;
    private final Reachability reachability;
    private final List<Target> targets;
    private final Map<Target, Witness> found = new HashMap<>();
    private long forwardLead;

    WitnessSearch(SymbolicTask task, Reachability reachability) {
        this.task = task;
        this.meter = task.forest.meter;
        this.reachability = reachability;
        targets = task.modes.stream()
                .flatMap(mode -> Target.all(task, mode).stream()
                        .filter(target -> target.select().applyAsInt(reachability.moments(mode)) != Forest.EMPTY))
                .toList();
    }

    List<Witness> find(Tuning tuning) {
        try (Rounds forward = new Rounds(task)) {
            long workLimit = meter.work() + tuning.nearWitnessWork();
            while (!open().isEmpty() && meter.work() < workLimit) {
                advance(forward, workLimit);
            }
        }
        try (RandomWalks walks = new RandomWalks(task, reachability, open())) {
            found.putAll(walks.search(meter.work() + tuning.walkWork()));
        }
        try (Rounds forward = new Rounds(task)) {
            targets.forEach(target -> race(forward, target));
        }
        return targets.stream().map(found::get).toList();
    }

    private List<Target> open() {
        return targets.stream().filter(target -> !found.containsKey(target)).toList();
    }

    private void advance(Rounds forward, long workLimit) {
        forward.advance((_, starts) -> starts);
        open().forEach(target -> forward.witness(target, workLimit).ifPresent(witness -> found.put(target, witness)));
    }

    private void race(Rounds forward, Target target) {
        try (Approach approach = new Approach(task, reachability, target)) {
            while (!found.containsKey(target)) {
                long before = meter.work();
                if (forwardLead > 0) {
                    if (approach.widen()) {
                        found.put(target, follow(approach, target));
                    }
                    forwardLead -= meter.work() - before;
                } else {
                    advance(forward, Long.MAX_VALUE);
                    forwardLead += meter.work() - before;
                }
            }
        }
    }

    private Witness follow(Approach approach, Target target) {
        try (Rounds rounds = new Rounds(task)) {
            Optional<Witness> witness = Optional.empty();
            for (int round = 0; witness.isEmpty(); round++) {
                int passed = round;
                rounds.advance((mode, starts) -> {
                    int useful = approach.onTheWay(passed, mode, starts);
                    return useful == Forest.EMPTY ? useful : task.forest.singleton(task.forest.first(useful));
                });
                witness = rounds.witness(target, Long.MAX_VALUE);
            }
            return witness.orElseThrow();
        }
    }
}
