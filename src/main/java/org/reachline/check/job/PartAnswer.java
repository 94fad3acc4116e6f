package org.reachline.check.job;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.reachline.check.Reuse;
import org.reachline.model.task.Goal;
import org.reachline.model.task.Share;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;

/**
 * What is known of a part. The shares and witnesses use the indexes of the whole model.
 *
 * @param shares empty unless the part was explored to its end
 * @param reuse for each configuration that has a share, how it was answered
 */
record PartAnswer(
        ModelPart part,
        Map<Integer, Share> shares,
        Map<Integer, Reuse> reuse,
        List<Witness> witnesses,
        List<Verdict> verdicts,
        boolean knowsTimeLocks) {
    boolean complete() {
        return !shares.isEmpty();
    }

    boolean lacksPaths() {
        return witnesses.stream().anyMatch(witness -> witness.path() == Witness.Path.NOT_FOUND);
    }

    boolean hasUnknownEntry() {
        return witnesses.stream().anyMatch(witness -> witness.entry() == Witness.UNKNOWN_ENTRY);
    }

    /** Returns the same answer for one who knows that all the part's entries are reachable from {@code start}. */
    PartAnswer reachedFrom(int start) {
        List<Witness> proved = witnesses.stream()
                .map(witness -> witness.entry() == Witness.UNKNOWN_ENTRY
                        ? new Witness(witness.goal(), start, List.of(), witness.path())
                        : witness)
                .toList();
        return new PartAnswer(part, shares, reuse, proved, verdicts, knowsTimeLocks);
    }

    /** Returns the same answer without the traces of some witnesses. */
    PartAnswer withoutTraces(Set<Witness> tooLong) {
        List<Witness> rest = witnesses.stream()
                .map(witness -> tooLong.contains(witness) ? witness.withoutMoves() : witness)
                .toList();
        return new PartAnswer(part, shares, reuse, rest, verdicts, knowsTimeLocks);
    }

    /** Returns the witnesses of deadlocks and violations. */
    Stream<Witness> findings() {
        return witnesses.stream()
                .filter(witness -> witness.goal().kind() != Goal.Kind.EXIT
                        && witness.goal().kind() != Goal.Kind.TIME_LOCK);
    }

    Stream<Witness> timeLocks() {
        return witnesses.stream().filter(witness -> witness.goal().kind() == Goal.Kind.TIME_LOCK);
    }

    Stream<Witness> exits() {
        return witnesses.stream().filter(witness -> witness.goal().kind() == Goal.Kind.EXIT);
    }
}
