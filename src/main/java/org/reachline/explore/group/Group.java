package org.reachline.explore.group;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.reachline.explore.Assignment;
import org.reachline.explore.message.Plan;
import org.reachline.transport.Peer;

/** The workers of an attempt, the nodes they run on, and the routes between them. Thread-safe. */
public final class Group {
    private static final int TREE_FANOUT = 20;
    private static final int MAX_DIRECT_NODES = 64;

    // A message between machines costs far more than one within a machine, so there the grid pays sooner.
    private static final int MAX_DIRECT_MACHINES = 40;

    private static final int COPY_TARGETS = 4;

    private final Plan plan;
    private final List<Peer> nodeOfWorker = new ArrayList<>();
    private final Map<String, Peer> peers = new ConcurrentHashMap<>();
    private final Map<String, List<Integer>> workersOfNode = new HashMap<>();
    private final int gridColumns;

    public Group(Plan plan) {
        this.plan = plan;
        meet(plan.spares());
        for (Assignment.Member member : plan.members()) {
            peers.put(member.peer().name(), member.peer());
            workersOfNode.put(
                    member.peer().name(),
                    IntStream.range(workers(), workers() + member.threads())
                            .boxed()
                            .toList());
            nodeOfWorker.addAll(Collections.nCopies(member.threads(), member.peer()));
        }
        long machines = nodeOfWorker.stream().map(Peer::machine).distinct().count();
        boolean direct = nodes() <= MAX_DIRECT_NODES && machines <= MAX_DIRECT_MACHINES;
        gridColumns = direct ? workers() : (int) Math.ceil(Math.sqrt(workers()));
    }

    public Plan plan() {
        return plan;
    }

    public int workers() {
        return nodeOfWorker.size();
    }

    public int nodes() {
        return plan.members().size();
    }

    /** Returns the node of a worker, or of the coordinator. */
    public Peer nodeOf(int worker) {
        return nodeOfWorker.get(Math.max(0, worker));
    }

    /** Returns the workers on a node: none if it is no member. */
    public List<Integer> workersOn(String node) {
        return workersOfNode.getOrDefault(node, List.of());
    }

    public long nodesOn(String machine) {
        return plan.members().stream()
                .filter(member -> member.peer().machine().equals(machine))
                .count();
    }

    /** Whether a node was up when the attempt began, as far as the plan tells. */
    public boolean wasUp(String node) {
        return workersOfNode.containsKey(node)
                || plan.spares().stream().anyMatch(spare -> spare.name().equals(node));
    }

    /** Learns the addresses of nodes outside the group. */
    public void meet(List<Peer> outsiders) {
        outsiders.forEach(peer -> peers.putIfAbsent(peer.name(), peer));
    }

    public List<Peer> peers(List<String> names) {
        return names.stream().map(peers::get).filter(Objects::nonNull).toList();
    }

    public static int parentOf(int worker) {
        return Math.floorDiv(worker - 1, TREE_FANOUT);
    }

    public static int[] childrenOf(int worker, int span) {
        return IntStream.rangeClosed(worker * TREE_FANOUT + 1, Math.min(span - 1, (worker + 1) * TREE_FANOUT))
                .toArray();
    }

    /** Whether a worker is {@code root} or lies below it in the tree. */
    public static boolean inSubtree(int worker, int root) {
        while (worker > root) {
            worker = parentOf(worker);
        }
        return worker == root;
    }

    /** Returns the next stop of a batch: along the row, then along the column. A small group is a single row. */
    public int nextHop(int from, int to) {
        int corner = from - from % gridColumns + to % gridColumns;
        if (corner >= workers()) {
            return to - to % gridColumns + from % gridColumns;
        }
        return corner == from ? to : corner;
    }

    /** Returns the nodes that may keep copies of a node's files: on other machines, if there are any. */
    public List<Peer> copyTargets(Peer node) {
        List<Peer> others = new ArrayList<>(
                plan.members().stream().map(Assignment.Member::peer).toList());
        Collections.rotate(others, -others.indexOf(node));
        others.addAll(plan.spares());
        others.removeIf(peer -> peer.name().equals(node.name()));
        if (others.stream().anyMatch(peer -> !peer.machine().equals(node.machine()))) {
            others.removeIf(peer -> peer.machine().equals(node.machine()));
        }
        return List.copyOf(others.subList(0, Math.min(COPY_TARGETS, others.size())));
    }
}
