package org.reachline.audit;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Does each kind of harm to a cluster, on top of whatever harm it has already. For one thread. */
record Injector(Cluster cluster, Machines machines, FaultLog log) {
    private static final Duration TIME_TO_WRITE = Duration.ofSeconds(3);
    private static final Duration TIME_TO_RESTART_AND_ELECT = Duration.ofSeconds(12);

    void apply(Fault fault, Node leader, SplittableRandom random) throws IOException, InterruptedException {
        var others = new ArrayList<>(cluster.nodes());
        Collections.shuffle(others, random);
        Node victim = fault.aimsAtLeader() ? leader : others.getFirst();
        others.remove(victim);
        log.note(fault + " " + (fault == Fault.KILL_ALL || fault == Fault.FLIP_STORES ? "everywhere" : victim.name()));
        switch (fault) {
            case KILL, KILL_LEADER -> victim.kill().backUp();
            case PAUSE, PAUSE_LEADER -> victim.pause();
            case KILL_ALL -> cluster.nodes().parallelStream().forEach(Node::kill);
            case FLIP_STORES -> {
                for (Node node : cluster.nodes()) {
                    node.disk().flipBytes(false, random);
                }
            }
            case FLIP_DISK -> victim.kill().flipBytes(true, random);
            case WIPE_DISK -> victim.kill().wipe();
            case OLD_DISK -> victim.kill().restore();
            case STALE_MAJORITY -> leaveStaleMajority(victim, others);
            case FULL_DISK -> victim.disk().fill();
            case PARTITION, PARTITION_LEADER -> {
                int company = random.nextInt(cluster.nodes().size() / 2);
                List<Node> side = Stream.concat(
                                Stream.of(victim), others.stream().limit(company))
                        .toList();
                List<Node> rest = others.subList(company, others.size());
                cut(side, rest);
                cut(rest, side);
            }
            case ONE_WAY_PARTITION -> {
                boolean mute = random.nextBoolean();
                cut(mute ? List.of(victim) : others, mute ? others : List.of(victim));
            }
            case CUT_LINK -> cut(List.of(victim), List.of(others.getFirst()));
        }
    }

    private void cut(List<Node> senders, List<Node> receivers) throws IOException, InterruptedException {
        log.note("  losing packets from " + senders + " to " + receivers);
        for (Node sender : senders) {
            for (Node receiver : receivers) {
                network().cut(sender.name(), receiver.name());
            }
        }
    }

    /**
     * Leaves a majority of members up, none of which holds the last acknowledged writes. Plain Raft would lose those.
     */
    private void leaveStaleMajority(Node forgetful, List<Node> others) throws IOException, InterruptedException {
        List<Node> behind = others.stream()
                .filter(Node::isMember)
                .limit(cluster.members().size() / 2)
                .toList();
        List<Node> ahead = cluster.members().stream()
                .filter(member -> !behind.contains(member))
                .toList();
        forgetful.backUpLive();
        cut(ahead, behind);
        Thread.sleep(TIME_TO_WRITE);
        ahead.forEach(Node::kill);
        forgetful.disk().restore();
        network().reconnect();
        forgetful.run();
        Thread.sleep(TIME_TO_RESTART_AND_ELECT);
    }

    private Machines.Isolated network() {
        return (Machines.Isolated) machines;
    }
}
