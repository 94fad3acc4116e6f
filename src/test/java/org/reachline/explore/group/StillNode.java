package org.reachline.explore.group;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.reachline.explore.Assignment;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.message.Plan;
import org.reachline.graph.TaskSource;
import org.reachline.task.MemoryPool;
import org.reachline.transport.Peer;

/** A node whose clock stands at 0 and that does nothing, for testing what only decides. */
public record StillNode(Peer self) implements Environment {
    /** Returns the first node's session in a group with one thread on each node. */
    public static Session firstOf(int nodes, int machines) {
        List<Assignment.Member> members = IntStream.range(0, nodes)
                .mapToObj(node -> new Assignment.Member(new Peer("n" + node, "", 0, "m" + node % machines), 1))
                .toList();
        Plan plan = new Plan(1, 0, new byte[0], false, members, List.of());
        return new Session(new StillNode(members.getFirst().peer()), "run", plan, _ -> {});
    }

    @Override
    public long nanoTime() {
        return 0;
    }

    @Override
    public MemoryPool memory() {
        return new MemoryPool(1L << 30);
    }

    @Override
    public Limits limits() {
        return Limits.DEFAULT;
    }

    @Override
    public int send(Peer to, Envelope envelope, Consumer<Throwable> onFailure) {
        throw new UnsupportedOperationException();
    }

    @Override
    public RunFiles files(String run) {
        throw new UnsupportedOperationException();
    }

    @Override
    public TaskSource tasks() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void spawn(String name, Actor actor, Runnable afterwards) {
        throw new UnsupportedOperationException();
    }
}
