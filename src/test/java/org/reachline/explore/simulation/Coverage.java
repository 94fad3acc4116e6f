package org.reachline.explore.simulation;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.reachline.explore.forward.ClockSetSpace;
import org.reachline.explore.forward.WordEncodings;
import org.reachline.explore.message.Batch;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchMessage;
import org.reachline.explore.message.SearchParty;
import org.reachline.explore.message.WaveOrder;
import org.reachline.explore.shard.SetOrder;
import org.reachline.explore.tables.BatchKinds;
import org.reachline.property.SetOperation;

/** Notes which parts of the protocol a simulation has reached, and requires that no worker is asked to join twice. */
final class Coverage {
    enum Feature {
        RESUMED,
        GREW,
        SHRANK,
        KEPT_GROUPS_WHOLE_ON_RESUMING,
        SURVEYED,
        REBALANCED,
        CHANGED_FUNCTION,
        MOVED_IN_ROUNDS,
        SAVED_IN_ROUNDS,
        MOVED_FREELY,
        RESUMED_FREELY,
        LEFT_OR_ENTERED_ROUNDS,
        JUDGED_BY_HOMES,
        SCOUTED,
        WIDENED_TIMED,
        MOVED_STRETCHES,
        RESUMED_STRETCHES,
        SPILLED_STRETCHES,
        TURNED_TO_WORDS,
        TURNED_BACK_TO_SETS,
        MOVED_WORDS,
        RESUMED_WORDS,
        SPILLED_WORDS,
        SCOUTED_FOR_WORDS,
        JUDGED_WORDS,
        USED_GRID,
        SENT_RUNS,
        WITHHELD_CREDIT,
        LOST_A_FILE,
        LED_WITHOUT_THREADS,
        WORKED_IN_ROUNDS,
        SPILLED,
        /** Unlike those that are read off the messages, this shows on a single node too. */
        WENT_TO_DISK,
        MOVED_SPILLED_SHARDS,
        DIVIDED_SPILLED_GROUP,
        SAVED_SPILLED_SHARDS,
        JUDGED_ON_SEVERAL_NODES,
        JUDGED_AGAIN,
        JUDGED_ON_DISK,
        JUDGED_ON_SEVERAL_DISKS,
        WALKED_ON_DISK,
        SOUGHT_TIME_LOCKS,
        WALKED_A_PATH,
        FOLLOWED_IDLE_SWITCHES_AT_ONCE,
        STAYED_IN_A_CONE_ON_SEVERAL_NODES,
        REPAIRED,
        REPAIRED_FROM_A_CHECKPOINT,
        REPAIRED_WITHOUT_AN_UNREAD_FILE,
        ROLLED_BACK,
        SAVED_BEFORE_A_MOVE,
        RESENT_BATCHES
    }

    final Set<Feature> reached = EnumSet.noneOf(Feature.class);

    /** The workers on other nodes that were asked to join, by their encoding. */
    final Multiset<ByteBuffer> joined = HashMultiset.create();

    /** By epoch and owner: the last round in which it sent to another node. */
    final Table<Integer, Integer, Integer> lastRounds = HashBasedTable.create();

    /** By attempt: how many shards its last repair was to make again. */
    final Map<Long, Integer> lostShards = new TreeMap<>();

    /** By attempt: how many shards its repair or rollback was to load. */
    final Map<Long, Integer> loaded = new TreeMap<>();

    /** By attempt: how many shards its repair has taken from a checkpoint in the end. */
    final Map<Long, Integer> restoredShards = new TreeMap<>();

    /** By attempt: the waves that have loaded files. */
    final Map<Long, Set<Integer>> loadSteps = new TreeMap<>();

    /** How many reports of surviving tables have been sent. */
    int survivors;

    /** The attempts whose owners were told to fire steps again. */
    final Set<Long> refired = new HashSet<>();

    /** Those of them that have come to the repair's last step, and added the entries again. */
    final Set<Long> reseeded = new HashSet<>();

    /** By attempt: how many shards its rollback was to load. */
    final Map<Long, Integer> rolledBack = new TreeMap<>();

    /** The attempts whose owners have turned backward. */
    final Set<Long> judging = new HashSet<>();

    int spilledFiles;
    private final SearchSimulation world;
    private final Set<List<Long>> called = new HashSet<>();
    private final Set<Long> spilling = new HashSet<>();
    private final Set<Long> inRounds = new HashSet<>();
    private final Set<Long> inStretches = new HashSet<>();
    private final Map<Long, Integer> turns = new HashMap<>();

    private final Map<Long, WaveOrder.Assign> assignments = new HashMap<>();

    boolean hadFreeOwners;

    Coverage(SearchSimulation world) {
        this.world = world;
    }

    void note(Feature feature, boolean happened) {
        if (happened) {
            reached.add(feature);
        }
    }

    /** Sees the messages between nodes. */
    void sending(Envelope envelope) {
        if (envelope.message() instanceof SearchMessage.Report report) {
            survivors += report.status().notesOf(Note.Survived.class).size();
            note(Feature.LOST_A_FILE, !report.status().notesOf(Note.Lost.class).isEmpty());
            note(
                    Feature.WIDENED_TIMED,
                    isTimed() && !report.status().notesOf(Note.Outgrown.class).isEmpty());
        } else if (envelope.message() instanceof SearchMessage.Bundle bundle) {
            if (bundle.stageEnd() != null) {
                lastRounds.put(bundle.epoch(), bundle.stageEnd().owner(), bundle.round());
            }
            if (isTimed() && bundle.stageEnd() != null && !bundle.batches().isEmpty()) {
                inRounds.add(envelope.attempt());
            }
            note(
                    Feature.WORKED_IN_ROUNDS,
                    bundle.stageEnd() != null && !bundle.batches().isEmpty());
            note(
                    Feature.SENT_RUNS,
                    isTimed()
                            && turns.getOrDefault(envelope.attempt(), 0) % 2 == 0
                            && bundle.batches().stream().map(Batch::content).anyMatch(BatchKinds::isOfRuns));
            note(
                    Feature.USED_GRID,
                    bundle.batches().stream().map(Batch::owner).distinct().count() > 1);
        } else if (envelope.message() instanceof SearchMessage.Wave wave) {
            see(envelope, wave.order());
            if (wave.order() instanceof WaveOrder.Load) {
                loadSteps
                        .computeIfAbsent(envelope.attempt(), _ -> new HashSet<>())
                        .add(wave.number());
            }
            seeRepair(envelope.attempt(), wave.order());
            note(Feature.SURVEYED, wave.order() instanceof WaveOrder.Survey);
            seeWords(envelope.attempt(), wave.order());
        }
    }

    private void seeRepair(long attempt, WaveOrder order) {
        note(Feature.SAVED_BEFORE_A_MOVE, order instanceof WaveOrder.Match && refired.contains(attempt));
        if (order instanceof WaveOrder.Repair repair && repair.checkpoint() != null) {
            loaded.put(attempt, BitSet.valueOf(repair.lost()).cardinality());
        }
        if (order instanceof WaveOrder.Flush flush) {
            note(Feature.RESENT_BATCHES, Arrays.stream(flush.mostMissing()).anyMatch(count -> count > 0));
        } else if (order instanceof WaveOrder.Repair repair && repair.rollsBack()) {
            rolledBack.put(attempt, BitSet.valueOf(repair.lost()).cardinality());
            reached.add(Feature.ROLLED_BACK);
        } else if (order instanceof WaveOrder.Repair repair) {
            lostShards.put(attempt, BitSet.valueOf(repair.lost()).cardinality());
            note(Feature.REPAIRED_WITHOUT_AN_UNREAD_FILE, repair.assignment().epoch() > 1);
            note(Feature.REPAIRED, repair.lost().length > 0);
        } else if (order instanceof WaveOrder.Load load) {
            note(
                    Feature.REPAIRED_FROM_A_CHECKPOINT,
                    lostShards.containsKey(attempt)
                            && !refired.contains(attempt)
                            && !load.readings().isEmpty());

        } else if (order instanceof WaveOrder.Begin && refired.contains(attempt)) {
            reseeded.add(attempt);
        } else if (order instanceof WaveOrder.Refire refire) {
            refired.add(attempt);
            restoredShards.put(attempt, BitSet.valueOf(refire.restored()).cardinality());
        }
    }

    private void seeWords(long attempt, WaveOrder order) {
        if (order instanceof WaveOrder.Join join && isTimed()) {
            int now = WordEncodings.turnsOf(join.encoding());
            note(Feature.TURNED_TO_WORDS, now == 1 && WordEncodings.turnsOf(world.space.chooseEncoding()) == 0);
            note(Feature.TURNED_BACK_TO_SETS, now == 2);
            note(Feature.SPILLED_WORDS, now % 2 == 1 && join.spill() != null);
            turns.put(attempt, now);
        } else if (turns.getOrDefault(attempt, 0) % 2 == 1) {
            note(Feature.MOVED_WORDS, order instanceof WaveOrder.Assign assign && assign.epoch() > 1);
            note(Feature.RESUMED_WORDS, order instanceof WaveOrder.Load);
            note(Feature.SCOUTED_FOR_WORDS, order instanceof WaveOrder.Poll poll && poll.starved());
            note(Feature.JUDGED_WORDS, order instanceof WaveOrder.TurnBackward);
        }
    }

    private boolean runsFreely(Envelope envelope) {
        WaveOrder.Assign present = assignments.get(envelope.attempt());
        return present != null && present.map().hasFreeOwners();
    }

    private boolean isTimed() {
        return world.space.real() instanceof ClockSetSpace;
    }

    private void see(Envelope envelope, WaveOrder order) {
        if (order instanceof WaveOrder.Join join) {
            joined.add(ByteBuffer.wrap(join.encoding()));
            if (join.spill() != null) {
                spilling.add(envelope.attempt());
            }
            if (world.space.stretches(join.encoding()).isPresent()) {
                inStretches.add(envelope.attempt());
                note(Feature.SPILLED_STRETCHES, join.spill() != null);
            }
        } else if (inStretches.contains(envelope.attempt())) {
            note(Feature.RESUMED_STRETCHES, order instanceof WaveOrder.Load);
            note(Feature.MOVED_STRETCHES, order instanceof WaveOrder.Assign assign && assign.epoch() > 1);
        } else if (inRounds.contains(envelope.attempt()) && !spilling.contains(envelope.attempt())) {
            note(Feature.SAVED_IN_ROUNDS, order instanceof WaveOrder.Save);
            note(Feature.MOVED_IN_ROUNDS, order instanceof WaveOrder.Assign assign && assign.epoch() > 1);
        }
        if (spilledFiles > 0) {
            reached.add(Feature.SPILLED);
            note(Feature.MOVED_SPILLED_SHARDS, order instanceof WaveOrder.Assign);
            note(
                    Feature.DIVIDED_SPILLED_GROUP,
                    order instanceof WaveOrder.Assign assign
                            && assign.owners().size() > 1
                            && assign.map().function().length > 0);
            note(Feature.SAVED_SPILLED_SHARDS, order instanceof WaveOrder.Save);
        }
        if (order instanceof WaveOrder.Join && !called.add(List.of(envelope.attempt(), (long) envelope.to()))) {
            // Its node may have restarted in between.
            world.breaches.add("worker " + envelope.to() + " was asked to join twice");
        } else if (order instanceof WaveOrder.Load && isTimed() && assignments.containsKey(envelope.attempt())) {
            short[] owners = assignments.get(envelope.attempt()).map().owners();
            note(Feature.RESUMED_FREELY, runsFreely(envelope));
            long changes = IntStream.range(1, owners.length)
                    .filter(shard -> owners[shard] != owners[shard - 1])
                    .count();
            note(Feature.KEPT_GROUPS_WHOLE_ON_RESUMING, changes > 0 && changes < owners.length / 16);
        } else if (order instanceof WaveOrder.TurnBackward(WaveOrder.Assign counted)) {
            judging.add(envelope.attempt());
            note(Feature.JUDGED_BY_HOMES, counted.map().hasFreeOwners());
            note(
                    Feature.JUDGED_ON_SEVERAL_NODES,
                    SearchParty.nodesOf(counted.owners()).size() > 1);
            note(Feature.JUDGED_AGAIN, judging.size() > 1);
            note(Feature.JUDGED_ON_DISK, spilling.contains(envelope.attempt()));
            note(
                    Feature.JUDGED_ON_SEVERAL_DISKS,
                    spilling.contains(envelope.attempt()) && counted.owners().size() > 1);
        } else if (order instanceof WaveOrder.OnSets(List<SetOrder> orders)) {
            note(
                    Feature.STAYED_IN_A_CONE_ON_SEVERAL_NODES,
                    reached.contains(Feature.JUDGED_ON_SEVERAL_NODES)
                            && orders.getLast() instanceof SetOrder.Uncovered);
            note(
                    Feature.WALKED_ON_DISK,
                    spilling.contains(envelope.attempt()) && orders.getLast() instanceof SetOrder.Walk);
            note(Feature.WALKED_A_PATH, orders.getLast() instanceof SetOrder.Walk);
            note(Feature.FOLLOWED_IDLE_SWITCHES_AT_ONCE, orders.getLast() instanceof SetOrder.Progressing);
            note(
                    Feature.SOUGHT_TIME_LOCKS,
                    orders.getLast() instanceof SetOrder.Compute(int _, SetOperation.TimeLocked _));
        } else if (order instanceof WaveOrder.Poll poll) {
            note(Feature.WITHHELD_CREDIT, poll.creditBytes() == 0);
            note(Feature.SCOUTED, poll.starved() && world.space.tuning().gainsByScouts() && runsFreely(envelope));
        } else if (order instanceof WaveOrder.Assign next) {
            WaveOrder.Assign last = assignments.put(envelope.attempt(), next);
            hadFreeOwners |= next.map().hasFreeOwners();
            if (next.epoch() > 1 && (last == null || last.epoch() != next.epoch())) {
                int growth =
                        next.owners().size() - (last == null ? 1 : last.owners().size());
                boolean wasFree = last != null && last.map().hasFreeOwners();
                note(Feature.MOVED_FREELY, wasFree && runsFreely(envelope));
                note(Feature.LEFT_OR_ENTERED_ROUNDS, wasFree != runsFreely(envelope));
                note(Feature.GREW, growth > 0);
                note(Feature.SHRANK, growth < 0);
                note(Feature.REBALANCED, growth == 0);
                note(
                        Feature.CHANGED_FUNCTION,
                        last != null
                                && !spilling.contains(envelope.attempt())
                                && !Arrays.equals(
                                        last.map().function(), next.map().function()));
            }
        }
    }
}
