package org.reachline.explore.simulation;

import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.explore.message.Batch;
import org.reachline.explore.message.Envelope;
import org.reachline.explore.message.Message;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Order;

/** Notes which parts of the protocol a simulation has reached, and requires that no worker is asked to join twice. */
final class Coverage {
    enum Feature {
        RESUMED,
        GREW,
        SHRANK,
        REBALANCED,
        CHANGED_FUNCTION,
        USED_GRID,
        WITHHELD_CREDIT,
        LOST_A_FILE,
        LED_WITHOUT_THREADS,
        WORKED_IN_ROUNDS,
        SPILLED,
        MOVED_SPILLED_SHARDS,
        DIVIDED_SPILLED_GROUP,
        SAVED_SPILLED_SHARDS
    }

    final Set<Feature> reached = EnumSet.noneOf(Feature.class);
    int spilledFiles;
    private final Simulation world;
    private final Set<List<Long>> called = new HashSet<>();
    private final Map<Long, Order.Assign> assignments = new HashMap<>();

    Coverage(Simulation world) {
        this.world = world;
    }

    void note(Feature feature, boolean happened) {
        if (happened) {
            reached.add(feature);
        }
    }

    /** Sees the messages between nodes. */
    void sending(Envelope envelope) {
        if (envelope.message() instanceof Message.Report report) {
            note(Feature.LOST_A_FILE, !report.status().notesOf(Note.Lost.class).isEmpty());
        } else if (envelope.message() instanceof Message.Bundle bundle) {
            note(
                    Feature.WORKED_IN_ROUNDS,
                    bundle.stageEnd() != null && !bundle.batches().isEmpty());
            note(
                    Feature.USED_GRID,
                    bundle.batches().stream().map(Batch::owner).distinct().count() > 1);
        } else if (envelope.message() instanceof Message.Wave wave) {
            see(envelope, wave.order());
        }
    }

    private void see(Envelope envelope, Order order) {
        if (spilledFiles > 0) {
            reached.add(Feature.SPILLED);
            note(Feature.MOVED_SPILLED_SHARDS, order instanceof Order.Assign);
            note(
                    Feature.DIVIDED_SPILLED_GROUP,
                    order instanceof Order.Assign assign
                            && assign.owners().size() > 1
                            && assign.map().function().length > 0);
            note(Feature.SAVED_SPILLED_SHARDS, order instanceof Order.Save);
        }
        if (order instanceof Order.Join && !called.add(List.of(envelope.attempt(), (long) envelope.to()))) {
            // Its node may have restarted in between.
            world.breaches.add("worker " + envelope.to() + " was asked to join twice");
        } else if (order instanceof Order.Poll poll) {
            note(Feature.WITHHELD_CREDIT, poll.creditBytes() == 0);
        } else if (order instanceof Order.Assign next) {
            Order.Assign last = assignments.put(envelope.attempt(), next);
            if (next.epoch() > 1 && (last == null || last.epoch() != next.epoch())) {
                int growth =
                        next.owners().size() - (last == null ? 1 : last.owners().size());
                note(Feature.GREW, growth > 0);
                note(Feature.SHRANK, growth < 0);
                note(Feature.REBALANCED, growth == 0);
                note(
                        Feature.CHANGED_FUNCTION,
                        last != null
                                && !Arrays.equals(
                                        last.map().function(), next.map().function()));
            }
        }
    }
}
