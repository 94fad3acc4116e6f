package org.reachline.explore.group;

import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Plan;
import org.reachline.graph.StateGraph;
import org.reachline.graph.StateGraphs;
import org.reachline.task.Task;
import org.reachline.transport.Peer;

/**
 * What the actors of one attempt on one node share: the group, the task's graph and the way to each other. Thread-safe.
 */
public final class Session {
    private final Environment environment;
    private final String run;
    private final Group group;
    private final Consumer<Envelope> neighbours;
    private @Nullable Task task;
    private @Nullable StateGraphs graphs;
    private @Nullable StateGraph graph;
    private byte[] encoding = {};

    /** Messages for actors on this node go to {@code neighbours}. */
    public Session(Environment environment, String run, Plan plan, Consumer<Envelope> neighbours) {
        this.neighbours = neighbours;
        this.environment = environment;
        this.run = run;
        this.group = new Group(plan);
    }

    public Environment environment() {
        return environment;
    }

    public Group group() {
        return group;
    }

    public long attempt() {
        return group.plan().attempt();
    }

    public RunFiles files() {
        return environment.files(run);
    }

    public synchronized Task task() {
        if (task == null) {
            task = environment.tasks().decode(group.plan().task());
        }
        return task;
    }

    public synchronized StateGraphs graphs() {
        if (graphs == null) {
            graphs = environment.tasks().graphs(task(), group.plan().reuse());
        }
        return graphs;
    }

    public synchronized StateGraph graph(byte[] wanted) {
        if (graph == null || !Arrays.equals(encoding, wanted)) {
            graph = graphs().open(wanted);
            encoding = wanted;
        }
        return graph;
    }

    public boolean isLocal(int worker) {
        return group.nodeOf(worker).name().equals(environment.self().name());
    }

    public boolean sharesMachine(int worker) {
        return group.nodeOf(worker).machine().equals(environment.self().machine());
    }

    /** Sends a message, and returns the bytes it puts on the network. A broken link fails the sender. */
    public int send(Actor sender, int to, Message message) {
        Peer node = group.nodeOf(to);
        Envelope envelope = new Envelope(run, attempt(), to, message);
        if (isLocal(to)) {
            neighbours.accept(envelope);
            return 0;
        }
        return environment.send(
                node,
                envelope,
                cause -> sender.post(new Message.Failure(null, "cannot reach " + node.name() + ": " + cause)));
    }
}
