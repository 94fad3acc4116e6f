package org.reachline.check.plan;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;

/**
 * What a claim's verdict is stored under, beside its task's {@link TaskDynamics}.
 *
 * @param question a digest of the claim without its bounds, in the indexes of the dynamics' canonical form
 * @param toStore turns the claim's verdict into those indexes
 * @param fromStore turns one back
 */
record VerdictKey(byte[] question, UnaryOperator<Verdict> toStore, UnaryOperator<Verdict> fromStore) {
    /** Ordering a symmetric task takes time in about the square of its bytes. This allows 16 times for 16 KiB. */
    private static final long REORDERING_WORK = 1L << 32;

    /** Very many equal parts can have few bytes. This allows about 25 of the longest searches for an order. */
    private static final long REORDERING_STEPS = 1L << 27;

    /** A larger task takes too long to be ordered anew for any claim. */
    private static final int MOST_REORDERED_BYTES = 16 << 10;

    /** Gives each claim of a task its key under the task's own order, which costs little. */
    static Function<Claim, VerdictKey> plain(Task task, TaskDynamics dynamics) {
        Supplier<Model> form =
                Suppliers.memoize(() -> CanonicalTask.decode(dynamics.bytes()).model());
        return claim -> new VerdictKey(
                        Hashing.sha256()
                                .hashBytes(dynamics.bytesOf(withoutBounds(claim)))
                                .asBytes(),
                        UnaryOperator.identity(),
                        UnaryOperator.identity())
                .seenFrom(task, dynamics.numbering(), form);
    }

    /** Returns for how many claims of one task a {@link #reordered} key is worth its cost. */
    static long mostReordered(TaskDynamics dynamics) {
        long bytes = (long) dynamics.bytes().length + dynamics.exits().get().length;
        return dynamics.canonical().isSymmetric() && bytes <= MOST_REORDERED_BYTES
                ? Math.min(
                        REORDERING_WORK / bytes / bytes,
                        REORDERING_STEPS / dynamics.canonical().orderingSteps())
                : 0;
    }

    /**
     * Where a task has equal stations, the order of the text decides which of them comes first. This first gives the claim its say
     * in the order, which makes the key the same whichever station it names.
     */
    static VerdictKey reordered(Task task, TaskDynamics dynamics, Claim claim) {

        List<Configuration> nets = Lists.transform(task.model().configurations(), TaskDynamics::withoutInvariants);
        CanonicalTask alone = CanonicalTask.of(task.withConfigurations(nets).withClaims(List.of(withoutBounds(claim))));
        Task ordered = CanonicalTask.decode(alone.bytes());
        TaskDynamics same = TaskDynamics.of(ordered);
        return Arrays.equals(same.bytes(), dynamics.bytes())
                ? plain(ordered, same)
                        .apply(ordered.claims().getFirst())
                        .seenFrom(task, alone.numbering(), ordered::model)
                : plain(task, dynamics).apply(claim);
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
