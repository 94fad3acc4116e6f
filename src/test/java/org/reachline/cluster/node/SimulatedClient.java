package org.reachline.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.reachline.check.Failures;
import org.reachline.check.Result;
import org.reachline.cluster.RefusedException;
import org.reachline.cluster.Submission;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.UnknownJobException;
import org.reachline.cluster.leader.ClientRequestHandler;
import org.reachline.cluster.protocol.JobSpec;
import org.reachline.cluster.protocol.Packed;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.platform.store.Cbor;
import org.reachline.platform.transport.Peer;

/** Submits one job until that is acknowledged, then keeps asking any member that claims to lead for its result. */
final class SimulatedClient {
    private static final long POLL_MILLIS = 250;

    final List<SimulatedTask> tasks;
    final JobSpec job;
    final long submittedMillis;
    final List<String> breaches = new ArrayList<>();
    private final Simulation simulation;
    private boolean acknowledged;
    private Optional<Result> result = Optional.empty();
    private Optional<String> refusal = Optional.empty();
    long endedMillis;
    long mostCpuMillisShown;
    int mostPassesShown;
    int fewestPassesShown;
    boolean cancelling;

    SimulatedClient(Simulation simulation, String key, String owner, CheckOptions options, List<SimulatedTask> tasks) {
        this.simulation = simulation;
        this.tasks = tasks;
        Map<String, byte[]> files = simulation.paddingBytes == 0
                ? Map.of("main", Cbor.write(tasks))
                : Map.of("main", Cbor.write(tasks), "padding", simulation.padding());
        job = JobSpec.of(new Submission(key, owner, key, new Sources("main", files), options));
        submittedMillis = simulation.time.nowMillis();
        poll();
    }

    boolean done() {
        return result.isPresent() || refusal.isPresent();
    }

    Result result() {
        return result.orElseThrow();
    }

    String refusal() {
        return refusal.orElseThrow();
    }

    long tookMillis() {
        assertThat(done()).as("%s has ended", job.model()).isTrue();
        return endedMillis - submittedMillis;
    }

    private void poll() {
        for (Peer member : simulation.members) {
            SimulatedNode.Life life = simulation.node(member).life();
            if (life.active()) {
                life.execute(() ->
                        life.roles.term().ifPresent(term -> ask(term.leader().desk())));
            }
        }
        if (refusal.isEmpty()) {
            simulation.time.after(done() ? 40 * POLL_MILLIS : POLL_MILLIS, this::poll);
        }
    }

    private void ask(ClientRequestHandler desk) {
        if (acknowledged) {
            boolean askedAfterEnd = result.isPresent();
            var _ = (cancelling ? desk.cancel(job.id(), null) : desk.result(job.id()))
                    .whenComplete((packed, failure) -> see(packed, failure, askedAfterEnd));
            return;
        }
        try {
            var _ = desk.submit(job).thenRun(() -> acknowledged = true);
        } catch (RefusedException refused) {
            refusal = Optional.of(refused.getMessage());
        } catch (UnavailableException notYet) {
            // The next poll asks again.
        }
    }

    private void see(Packed packed, Throwable failure, boolean askedAfterEnd) {
        if (failure != null) {
            if (Failures.cause(failure) instanceof UnknownJobException) {
                breaches.add(job.model() + " was acknowledged and then unknown");
            }
            return;
        }
        Result seen = packed.unpack(Result.class);
        if (seen instanceof Result.Pending pending) {
            mostCpuMillisShown = Math.max(mostCpuMillisShown, pending.progress().cpuMillis());
            int passes = Optional.ofNullable(pending.progress().verdicts())
                    .map(known -> known.passed())
                    .orElse(0);
            mostPassesShown = Math.max(mostPassesShown, passes);
            fewestPassesShown = Math.min(fewestPassesShown, passes);
        }
        if (result.isPresent() && !result.get().equals(seen) && (askedAfterEnd || !(seen instanceof Result.Pending))) {
            breaches.add(job.model() + " was " + result.get() + " and then " + seen);
        } else if (result.isEmpty() && !(seen instanceof Result.Pending)) {
            result = Optional.of(seen);
            endedMillis = simulation.time.nowMillis();
        }
    }
}
