package org.reachline.check.plan;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.reachline.check.RunRole;
import org.reachline.model.task.ClaimSharing;
import org.reachline.model.task.Outcome;
import org.reachline.model.task.Task;
import org.reachline.model.task.Verdict;
import org.reachline.model.task.Witness;
import org.reachline.platform.failure.OptionalWork;

/**
 * The verdicts that one run takes over from the other runs of its task, and from its own earlier attempts. It takes only those that no
 * run could improve on, and only once their traces have replayed. One that lacks its trace stands only until it is judged again for that. Thread-safe.
 */
final class SharedVerdicts implements ClaimSharing {
    private final RunRole role;
    private final Supplier<Task> task;
    private final Map<Integer, Verdict> offered = new ConcurrentHashMap<>();
    private final Map<Integer, Verdict> taken = new ConcurrentHashMap<>();
    private final Map<Integer, Verdict> untraced = new ConcurrentHashMap<>();
    private volatile boolean heardOfCount;

    SharedVerdicts(RunRole role, Supplier<Task> task) {
        this.role = role;
        this.task = task;
    }

    /** Hears another run's verdict on each claim, of which any may be undecided. */
    void offer(List<Verdict> verdicts) {
        heardOfCount = true;
        take(verdicts);
    }

    /** Whether another run has offered verdicts, which it does only once it has counted the states. */
    boolean hasHeardOfCount() {
        return heardOfCount;
    }

    /** Takes verdicts that are known in another way, likewise. */
    void take(List<Verdict> verdicts) {
        for (int claim = 0; claim < verdicts.size(); claim++) {
            Verdict verdict = verdicts.get(claim);
            Verdict.Trace trace = verdict.trace();
            if (trace == null ? verdict.holds() : trace.path() == Witness.Path.WHOLE) {
                offered.put(claim, verdict);
            } else if (verdict.lacksTrace()) {
                untraced.put(claim, verdict);
            }
        }
    }

    @Override
    public boolean isSettled(int claim) {
        Verdict verdict = offered.remove(claim);
        if (verdict != null && !taken.containsKey(claim)) {
            var _ = OptionalWork.run("another run's verdict", () -> {
                PathCheck.verify(task.get(), claim, verdict);
                taken.put(claim, verdict);
            });
        }
        return taken.containsKey(claim);
    }

    @Override
    public Optional<Verdict> untraced(int claim) {
        return Optional.ofNullable(untraced.get(claim));
    }

    @Override
    public <T> List<T> inOrder(List<T> properties) {
        return role.inOrder(properties);
    }

    /** Fills in what the run's own judge has left out. */
    Outcome addedTo(Outcome own) {
        if (taken.isEmpty() || own.verdicts().isEmpty()) {
            return own;
        }
        List<Verdict> verdicts = new ArrayList<>(own.verdicts());
        taken.forEach(verdicts::set);
        return own.withVerdicts(List.copyOf(verdicts));
    }
}
