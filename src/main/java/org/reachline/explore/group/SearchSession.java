package org.reachline.explore.group;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.AtomicLongMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.message.Plan;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.shard.StateSpace;

/** What the actors of one attempt on one node share: the task's state space and the way to each other. Thread-safe. */
public final class SearchSession {
    private final SearchEnvironment environment;
    private final String run;
    private final long attempt;
    private final Plan plan;
    private final Consumer<Envelope> neighbours;
    private final Supplier<StateSpace> space;
    private final Supplier<RunFiles> files;
    private final AtomicLongMap<SearchParty> spilledBytes = AtomicLongMap.create();

    private volatile boolean interrupted;

    /** Messages for actors on this node go to {@code neighbours}. */
    public SearchSession(
            SearchEnvironment environment, String run, long attempt, Plan plan, Consumer<Envelope> neighbours) {
        this.environment = environment;
        this.run = run;
        this.attempt = attempt;
        this.plan = plan;
        this.neighbours = neighbours;
        files = Suppliers.memoize(() -> environment.files(run));
        space = Suppliers.memoize(() -> environment.spaces().open(plan.task()));
    }

    public SearchEnvironment environment() {
        return environment;
    }

    public String run() {
        return run;
    }

    public long attempt() {
        return attempt;
    }

    public Plan plan() {
        return plan;
    }

    public long nanoTime() {
        return environment.nanoTime();
    }

    public RunFiles files() {
        return files.get();
    }

    /** The first call builds it, and the others wait for that. */
    public StateSpace space() {
        return space.get();
    }

    /** Notes that the attempt is ending before its search does, so that its workers should keep their tables for the next. */
    public void noteInterrupted() {
        interrupted = true;
    }

    public boolean isInterrupted() {
        return interrupted;
    }

    /** Notes how much a worker has on disk, and returns how much all on this node have. */
    public long noteSpilled(SearchParty worker, long bytes) {
        spilledBytes.put(worker, bytes);
        return spilledBytes.sum();
    }

    public SearchParty coordinator() {
        return new SearchParty(SearchParty.COORDINATOR, plan.coordinator());
    }

    public boolean isLocal(SearchParty seat) {
        return seat.node().name().equals(environment.self().name());
    }

    public boolean sharesMachine(SearchParty seat) {
        return seat.node().machine().equals(environment.self().machine());
    }

    /** Sends a message, and returns the bytes it puts on the network. A broken link fails the sender. */
    public int send(Actor sender, SearchParty to, SearchMessage message) {
        return send(
                to,
                message,
                cause -> sender.post(SearchMessage.Failure.interrupted(
                        "cannot reach " + to.node().name() + ": " + cause)));
    }

    /** Sends a message whose loss does no harm. */
    public void sendIfReachable(SearchParty to, SearchMessage message) {
        send(to, message, _ -> {});
    }

    private int send(SearchParty to, SearchMessage message, Consumer<Throwable> onFailure) {
        Envelope envelope = new Envelope(run, attempt, to.number(), message);
        if (isLocal(to)) {
            neighbours.accept(envelope);
            return 0;
        }
        return environment.send(to.node(), envelope, onFailure);
    }

    /** Whether no other node could take the search over from these owners. */
    public boolean isAlone(List<SearchParty> owners) {
        return plan().spares().isEmpty() && owners.stream().allMatch(this::isLocal);
    }
}
