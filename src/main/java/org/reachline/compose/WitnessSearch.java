package org.reachline.compose;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.compose.diagram.Forest;
import org.reachline.task.Witness;

/**
 * Finds paths to goals that are known to be reachable. Most goals are near, and one run forward meets them all. For a
 * far one either end may be much the cheaper, so an {@link Approach} from the goal gets as much work as the run does.
 */
final class WitnessSearch {

    private final SymbolicTask task;
    private final Reachability reachability;
    private final List<Target> targets;
    private final Map<Target, Witness> found = new HashMap<>();
    private long forwardCredit;
private final List<Forest.Root> visited;

    WitnessSearch(SymbolicTask task, Reachability reachability, long headStartWork) {
        forwardCredit = headStartWork;
        this.task = task;
visited = task.holdEach(_ -> Forest.EMPTY);
        this.reachability = reachability;
        targets = task.modes.stream()
                .flatMap(mode -> Target.all(task, mode).stream()
                        .filter(target -> target.select().applyAsInt(reachability.moments(mode)) != Forest.EMPTY))
                .toList();
    }

    List<Witness> find() {
        try (Rounds forward = new Rounds(task)) {
            targets.forEach(target -> race(forward, target));
        }
        return targets.stream().map(found::get).toList();
    }

    private void race(Rounds forward, Target target) {
        try (Approach approach = new Approach(task, reachability, target)) {
            while (!found.containsKey(target)) {
                long before = task.forest.meter.work();
                if (forwardCredit > 0) {
                    int wv = Integer.getInteger("wv", 0);
 forward.advance((mode, starts) -> { var seen = visited.get(mode.index()); if (wv == 0) return starts; int fresh = task.forest.difference(starts, seen.get()); seen.add(starts); return wv == 1 ? fresh : seen.get(); });
                    targets.stream()
                            .filter(open -> !found.containsKey(open))
                            .forEach(open -> forward.witness(open).ifPresent(witness -> found.put(open, witness)));
                    forwardCredit -= task.forest.meter.work() - before;
                } else {
                    if (approach.widen()) {
                        found.put(target, follow(approach, target)); if (Boolean.getBoolean("v")) System.err.println("backward");
                    }
                    forwardCredit += task.forest.meter.work() - before;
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
                witness = rounds.witness(target);
            }
            return witness.orElseThrow();
        }
    }
}
