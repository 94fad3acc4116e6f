package org.reachline.audit;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Does each kind of harm to a cluster, on top of whatever harm it has already. For one thread.
 *
 * @param onTokensMisdated runs when a clock is set wrong by more than a token's life
 */
record Injector(
        Cluster cluster, Machines machines, FaultLog log, Consumer<Breach> breaches, Runnable onTokensMisdated) {
    private static final Pattern COMPOSING = Pattern.compile(" started on (\\S+): .*phase=composing");
    private static final Duration WORTH_SAVING = Duration.ofSeconds(11);
    private static final Duration TIME_TO_COMPOSE = Duration.ofSeconds(60);
    private static final Duration TIME_TO_DRAIN = Duration.ofSeconds(90);
    private static final Duration TIME_TO_REPLACE = Duration.ofSeconds(90);
    private static final Duration TIME_TO_WRITE = Duration.ofSeconds(3);
    private static final Duration TIME_TO_RESTART_AND_ELECT = Duration.ofSeconds(12);
    private static final Duration TIME_TO_FIND_SLOW = Duration.ofSeconds(10);
    private static final Duration WORKERS_DELAY = Duration.ofSeconds(10);
    private static final Duration TIME_TO_RESIZE = Duration.ofMillis(700);
    private static final Duration TOKENS_LIFE = Duration.ofDays(90);
    private static final List<Duration> CLOCK_ERRORS =
            List.of(Duration.ofHours(2), Duration.ofDays(31), Duration.ofDays(3650));

    void apply(Fault fault, AuditedNode leader, SplittableRandom random) throws IOException, InterruptedException {
        var others = new ArrayList<>(cluster.nodes());
        Collections.shuffle(others, random);
        AuditedNode victim = fault.aimsAtLeader() ? leader : others.getFirst();
        others.remove(victim);
        log.note(fault + " " + (fault.hasOneVictim() ? victim.name() : ""));
        switch (fault) {
            case KILL, KILL_LEADER -> victim.kill().backUp();
            case KILL_IN_RESIZE -> killInResize(victim, leader, random);
            case PAUSE, PAUSE_LEADER -> victim.pause();
            case SLOW -> slowDown(victim, Duration.ofMillis(20), Duration.ofMillis(80));
            case STUTTER -> slowDown(victim, Duration.ofMillis(100), Duration.ofMillis(1900));
            case TERM, TERM_LEADER -> victim.terminate();
            case TERM_COMPOSER -> {
                cluster.awaitWork(Clients.COMPOSER, WORTH_SAVING, TIME_TO_COMPOSE);
                AuditedNode composer = lastComposer(leader).orElse(victim);
                log.note("  " + composer);
                composer.terminate();
            }
            case KILL_ALL -> cluster.nodes().parallelStream().forEach(AuditedNode::kill);
            case POWER_CUT -> {
                cluster.nodes().parallelStream().forEach(AuditedNode::kill);
                network().loseMemory();
            }
            case DRAIN -> drain(victim);
            case LOSE_MEMBER ->
                loseMember(
                        cluster.members().get(random.nextInt(cluster.members().size())));
            case FLIP_STORES -> {
                for (AuditedNode node : cluster.nodes()) {
                    node.disk().flipBytes(false, random);
                }
            }
            case FLIP_DISK -> victim.kill().flipBytes(true, random);
            case WIPE_DISK -> victim.kill().wipe();
            case OLD_DISK -> victim.kill().restore();
            case STALE_MAJORITY -> leaveStaleMajority(victim, others);
            case FULL_DISK -> victim.disk().fill();
            case FULL_LEADER_DISK -> victim.disk().fillNearly();
            case FULL_MEMBER_DISKS -> {
                for (AuditedNode member : cluster.members()) {
                    member.disk().fillNearly();
                }
            }
            case FULL_FOLLOWER_AND_NEW_LEADER -> {
                AuditedNode follower = others.stream()
                        .filter(AuditedNode::isMember)
                        .findFirst()
                        .orElseThrow();
                log.note("  filling " + follower);
                follower.disk().fillNearly();
                victim.kill();
                victim.run();
                Thread.sleep(TIME_TO_RESTART_AND_ELECT);
            }
            case WRONG_CLOCK, WRONG_LEADER_CLOCK -> swingClock(victim, random);
            case LATE_WORKERS -> {
                cluster.nodes().parallelStream().forEach(AuditedNode::kill);
                run(cluster.members());
                Thread.sleep(WORKERS_DELAY);
                run(cluster.nodes());
            }
            case PARTITION, PARTITION_LEADER -> {
                int company = random.nextInt(cluster.nodes().size() / 2);
                List<AuditedNode> side = Stream.concat(
                                Stream.of(victim), others.stream().limit(company))
                        .toList();
                List<AuditedNode> rest = others.subList(company, others.size());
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

    private static void run(List<AuditedNode> nodes) throws IOException, InterruptedException {
        for (AuditedNode node : nodes) {
            node.run();
        }
    }

    private Optional<AuditedNode> lastComposer(AuditedNode leader) throws IOException {
        return COMPOSING
                .matcher(leader.logSinceStart())
                .results()
                .reduce((_, later) -> later)
                .flatMap(line -> cluster.named(line.group(1)));
    }

    /** A drained node gets work again only after a new start, so it is always killed. */
    private void drain(AuditedNode victim) throws IOException, InterruptedException {
        Command.Output ending = cluster.command("cluster", "drain")
                .under(Command.of("timeout", TIME_TO_DRAIN.toSeconds()))
                .attempt(victim.name());
        String line = log.note("  exit " + ending.exitCode() + ": " + (ending.out() + ending.error()).strip());
        if (ending.exitCode() != 0) {
            breaches.accept(new Breach(Breach.Promise.CLUSTER_RECOVERS, line));
        }
        Disk disk = victim.kill();
        if (ending.out().contains("can be stopped") && !victim.isMember()) {
            disk.wipe();
        }
    }

    private void loseMember(AuditedNode member) throws IOException, InterruptedException {
        member.kill().wipe();
        if (cluster.awaitReplaced(member, TIME_TO_REPLACE)) {
            log.note("  " + member + " was replaced");
        } else {
            breaches.accept(new Breach(Breach.Promise.CLUSTER_RECOVERS, log.note("  nobody replaced " + member)));
        }
    }

    /** Gives the leader time to move the node's work. Other faults may keep it from that, so it is only noted. */
    private void slowDown(AuditedNode victim, Duration running, Duration stopped)
            throws IOException, InterruptedException {
        victim.throttle(running, stopped);
        log.note(cluster.awaitNamedSlow(victim, TIME_TO_FIND_SLOW) ? "  named slow" : "  not named slow");
    }

    /** Kills a node while a group takes on others or moves its shards, and every other time its coordinator too. */
    private void killInResize(AuditedNode victim, AuditedNode leader, SplittableRandom random)
            throws IOException, InterruptedException {
        Optional<AuditedNode> coordinator = Resizes.awaitCoordinator(cluster, leader);
        Thread.sleep(random.nextLong(TIME_TO_RESIZE.toMillis()));
        victim.kill();
        log.note(coordinator
                .map(node -> "  while " + node + " resizes its group")
                .orElse("  no group was resized"));
        if (random.nextBoolean() && coordinator.isPresent()) {
            log.note("  and " + coordinator.get());
            coordinator.get().kill();
        }
    }

    /** Sets a clock wrong for long enough that jobs end under it, and then as wrong the other way. */
    private void swingClock(AuditedNode victim, SplittableRandom random) throws IOException, InterruptedException {
        Duration error =
                CLOCK_ERRORS.get(random.nextInt(CLOCK_ERRORS.size())).multipliedBy(random.nextBoolean() ? 1 : -1);
        log.note("  off by " + error.toHours() + " hours, and then the other way");
        // A token may be made under the one error, and used under the other.
        if (error.abs().multipliedBy(2).compareTo(TOKENS_LIFE) >= 0) {
            onTokensMisdated.run();
        }
        victim.clock().set(error);
        Thread.sleep(TIME_TO_WRITE);
        victim.clock().set(error.negated());
    }

    private void cut(List<AuditedNode> senders, List<AuditedNode> receivers) throws IOException, InterruptedException {
        log.note("  losing packets from " + senders + " to " + receivers);
        for (AuditedNode sender : senders) {
            for (AuditedNode receiver : receivers) {
                network().cut(sender.name(), receiver.name());
            }
        }
    }

    /**
     * Leaves a majority of members up, none of which holds the last acknowledged writes. Plain Raft would lose those.
     */
    private void leaveStaleMajority(AuditedNode forgetful, List<AuditedNode> others)
            throws IOException, InterruptedException {
        List<AuditedNode> behind = others.stream()
                .filter(AuditedNode::isMember)
                .limit(cluster.members().size() / 2)
                .toList();
        List<AuditedNode> ahead = cluster.members().stream()
                .filter(member -> !behind.contains(member))
                .toList();
        forgetful.backUpLive();
        cut(ahead, behind);
        Thread.sleep(TIME_TO_WRITE);
        ahead.forEach(AuditedNode::kill);
        forgetful.disk().restore();
        network().reconnect();
        forgetful.run();
        Thread.sleep(TIME_TO_RESTART_AND_ELECT);
    }

    private Machines.Isolated network() {
        return (Machines.Isolated) machines;
    }
}
