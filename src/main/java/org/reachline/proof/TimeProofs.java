package org.reachline.proof;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.reachline.decide.Board;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.StateFormula.Fires;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.proof.line.LineSwitch;
import org.reachline.proof.line.Reads;
import org.reachline.proof.line.StationLine;
import org.reachline.semantics.warning.TimeLockProof;

/** Proves from the nets' structure that time goes on. Each place that is proved to be bounded helps it. Thread-safe. */
final class TimeProofs {
    static final String BY_STRUCTURE = "the structure of the nets";

    private final Board board;
    private final StationLine line;
    private final Set<Integer> lockFree = ConcurrentHashMap.newKeySet();

    /** For each mode in which the proof has failed, the places that were not known to be bounded then. */
    private final Map<Integer, BitSet> failedWith = new ConcurrentHashMap<>();

    /** @param followed the positions of some switches among all that leave the modes */
    private record Paths(StationLine line, List<Integer> modes, BitSet followed, List<Fires> rare, BitSet growing) {}

    TimeProofs(Board board, StationLine line) {
        this.board = board;
        this.line = line;
    }

    /** Posts the modes without a time lock, and those without a cycle in no time. */
    void prove(ModeCluster cluster) {
        boolean noLoops = structureRulesOutInstantLoops(cluster, cluster.modes, _ -> true);
        for (int mode : cluster.modes) {
            Interruption.poll();
            if (noLoops || !hasTimers(mode) || structureRulesOutInstantLoops(cluster, List.of(mode), _ -> false)) {
                lockFree.add(mode);
                board.pass(new Question.NoZeroTimeCycle(mode), new Ruling.Passed(BY_STRUCTURE));
            }
            if (!hasTimers(mode) || timeDiverges(mode)) {
                board.pass(new Question.NoTimeLock(mode), new Ruling.Passed(BY_STRUCTURE));
            }
        }
    }

    /** Whether time passes beyond all bounds in each run of a mode's steps that fires only what is due. */
    boolean timeDiverges(int mode) {
        if (!hasTimers(mode)) {
            return false;
        }
        BitSet growing = growingIn(mode);
        if (!lockFree.contains(mode) && !growing.equals(failedWith.get(mode))) {
            if (TimeLockProof.succeeds(line.mode(mode).net(), line.model().rules(), List.of(), growing)) {
                lockFree.add(mode);
            } else {
                failedWith.put(mode, growing);
            }
        }
        return lockFree.contains(mode);
    }

    /**
     * Whether no path through some of a cluster's modes, and some switches among them, has infinitely many steps in one instant, unless some rare
     * transition is in infinitely many. What the structure leaves in doubt is searched, station by station.
     */
    boolean rulesOutInstantLoops(
            ModeCluster cluster, List<Integer> modes, Predicate<LineSwitch> followed, List<Fires> rare) {
        Optional<Fires> found = suspects(cluster, modes, followed, rare);
        if (found.isEmpty()) {
            Errand.current().ifPresent(Errand::noteInstantSwitches);
            return false;
        }
        OptionalInt looping = new Reads(List.of(), List.of(InstantLoopSearch.starting(found.get(), line)))
                .stations(line, modes).stream()
                        .filter(station -> !InstantLoopSearch.rulesOut(cluster, station, found.get(), followed))
                        .findFirst();
        looping.ifPresent(station -> Errand.current().ifPresent(errand -> errand.noteInstantLoop(station, line)));
        return looping.isEmpty();
    }

    private boolean structureRulesOutInstantLoops(
            ModeCluster cluster, List<Integer> modes, Predicate<LineSwitch> followed) {
        return suspects(cluster, modes, followed, List.of())
                .filter(Fires::isEmpty)
                .isPresent();
    }

    private Optional<Fires> suspects(
            ModeCluster cluster, List<Integer> modes, Predicate<LineSwitch> followed, List<Fires> rare) {
        BitSet growing = new BitSet();
        modes.forEach(mode -> growingIn(mode).stream()
                .forEach(place -> growing.set(line.mode(mode).linePlaces()[place])));
        Set<Integer> among = Set.copyOf(modes);
        List<LineSwitch> leaving =
                modes.stream().flatMap(mode -> line.switchesFrom(mode).stream()).toList();
        BitSet switches = new BitSet();
        for (int index = 0; index < leaving.size(); index++) {
            switches.set(index, among.contains(leaving.get(index).target()) && followed.test(leaving.get(index)));
        }
        return cluster.runs.kept.get(
                new Paths(line, modes, switches, rare, growing),
                () -> new ZenoProof(line, rare)
                        .suspects(
                                modes, switches.stream().mapToObj(leaving::get).toList(), growing, cluster.runs.kept),
                found -> List.of(rare, found.stream().toList()));
    }

    private boolean hasTimers(int mode) {
        return Arrays.stream(line.mode(mode).net().clockStops()).anyMatch(stop -> stop > 0);
    }

    boolean isBounded(ModeCluster cluster) {
        return cluster.modes.stream().allMatch(mode -> growingIn(mode).isEmpty());
    }

    /** Returns the places of a mode's net that are not proved to be bounded. */
    private BitSet growingIn(int mode) {
        BitSet growing = board.bounded(mode);
        growing.flip(0, line.mode(mode).linePlaces().length);
        return growing;
    }
}
