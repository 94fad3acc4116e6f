package org.reachline.check.plan;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;

/**
 * What a claim's verdict is stored under, beside its task's {@link TaskDynamics}.
 *
 * @param question the claim without its bounds, in the indexes of the dynamics' canonical form
 * @param toStore turns the claim's verdict into those indexes
 * @param fromStore turns one back
 */
record VerdictKey(byte[] question, UnaryOperator<Verdict> toStore, UnaryOperator<Verdict> fromStore) {
    /** A larger task takes too long to be ordered anew for each claim. */
    private static final int MOST_REORDERED_BYTES = 16 << 10;

    /**
     * Where a task has equal stations, the order of the text decides which of them comes first. So the claim is then first given its say
     * in the order, which makes the key the same whichever station it names.
     */
    static VerdictKey of(Task task, TaskDynamics dynamics, Claim claim) {
        Claim unbounded = withoutBounds(claim);
        if (!dynamics.canonical().isSymmetric() || dynamics.bytes().length > MOST_REORDERED_BYTES) {
            return asNumbered(task, dynamics, unbounded);
        }
        CanonicalTask alone = CanonicalTask.of(task.withClaims(List.of(unbounded)));
        Task ordered = CanonicalTask.decode(alone.bytes());
        TaskDynamics same = TaskDynamics.of(ordered);
        return Arrays.equals(same.bytes(), dynamics.bytes())
                ? asNumbered(ordered, same, ordered.claims().getFirst())
                        .seenFrom(task, alone.numbering(), ordered::model)
                : asNumbered(task, dynamics, unbounded);
    }

    /** Returns the claim that the same search judges, whatever this one's bounds are. */
    static Claim withoutBounds(Claim claim) {
        return claim instanceof Claim.LeadsTo leads
                ? new Claim.LeadsTo(
                        leads.trigger(),
                        leads.response(),
                        Math.min(leads.least(), 0),
                        Claim.LeadsTo.NO_LIMIT,
                        leads.scope())
                : claim;
    }

    private static VerdictKey asNumbered(Task task, TaskDynamics dynamics, Claim claim) {
        return new VerdictKey(dynamics.bytesOf(claim), UnaryOperator.identity(), UnaryOperator.identity())
                .seenFrom(
                        task,
                        dynamics.numbering(),
                        () -> CanonicalTask.decode(dynamics.bytes()).model());
    }

    /** Takes this for a key of a canonical form, and returns that of a task with the form. */
    private VerdictKey seenFrom(Task task, CanonicalNumbering numbering, Supplier<Model> form) {
        return new VerdictKey(
                question,
                verdict -> verdict.trace() == null
                        ? verdict
                        : toStore.apply(
                                new Renumbering(numbering, numbering.identity()).verdict(task.model(), verdict)),
                verdict -> verdict.trace() == null
                        ? verdict
                        : new Renumbering(numbering.identity(), numbering)
                                .verdict(form.get(), fromStore.apply(verdict)));
    }
}
