package org.reachline.check.job;

import java.util.List;
import java.util.Map;
import org.reachline.model.Model;
import org.reachline.model.task.Witness;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.semantics.warning.TimeLockProof;

/**
 * What a complete check knows of its time locks. An answer lacks them only if it has met a limit. A configuration then still has none if {@link
 * TimeLockProof} says so.
 *
 * @param witnesses at most one for each configuration, from its part's entries
 * @param undecided the entered configurations in which one was neither found nor ruled out, ascending
 */
record TimeLocks(List<Witness> witnesses, List<Integer> undecided) {
    /** The answers cover the model's graph. */
    static TimeLocks in(Model model, BuiltInProperties properties, List<PartAnswer> answers) {
        return new TimeLocks(
                witnessesIn(properties, answers),
                answers.stream()
                        .filter(answer -> !answer.knowsTimeLocks())
                        .flatMap(answer -> answer.shares().entrySet().stream())
                        .filter(share -> properties.seeksTimeLock(share.getKey())
                                && Interruption.unlessInterrupted(
                                                () -> TimeLockProof.fails(model, share.getKey(), share.getValue()))
                                        .orElse(true))
                        .map(Map.Entry::getKey)
                        .sorted()
                        .distinct()
                        .toList());
    }

    /** Returns the time locks that some answers show, and that the model does not allow. */
    static List<Witness> witnessesIn(BuiltInProperties properties, List<PartAnswer> answers) {
        return answers.stream()
                .filter(PartAnswer::knowsTimeLocks)
                .flatMap(PartAnswer::timeLocks)
                .filter(witness -> properties.seeksTimeLock(witness.goal().configuration()))
                .toList();
    }
}
