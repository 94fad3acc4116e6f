package org.reachline.cluster.node;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.cluster.jobs.CheckpointLedger;
import org.reachline.cluster.jobs.LeadNumbering;
import org.reachline.cluster.protocol.AttemptSpec;
import org.reachline.cluster.protocol.LeaderOrder;
import org.reachline.cluster.protocol.Packet;
import org.reachline.cluster.protocol.Report;
import org.reachline.cluster.protocol.SessionFrame;
import org.reachline.cluster.protocol.TaskEnding;
import org.reachline.cluster.protocol.Vitals;
import org.reachline.platform.store.Cbor;

/** Watches the leaders from outside: none may accept a checkpoint or an answer from an attempt that it has replaced. */
final class FenceWatch {
    private record Started(long attempt, long step) {}

    private record RunInTerm(String run, long term) {}

    private record AnswerInTerm(long attempt, long term) {}

    /** A run's record in the catalog. */
    record Checkpoints(CheckpointLedger.Mark mark, List<byte[]> entries) {}

    /** A job's note in the catalog. */
    record Note(long begunAtAgeMillis, String release, byte[] answer) {}

    private static final String NOTES = "notes/";
    private static final String CHECKPOINTS = "checkpoints/";

    final List<String> breaches = new ArrayList<>();
    private final SimulatedTime time;
    private final Map<Long, String> runs = new HashMap<>();
    private final Map<RunInTerm, Started> latest = new HashMap<>();
    private final Map<AnswerInTerm, Boolean> arrivedInTime = new HashMap<>();
    /** The first term in which each attempt's answer was written to the catalog. Later leaders may pass it on. */
    private final Map<Long, Long> notedInTerm = new HashMap<>();

    private final Map<Long, Long> reportsInOrder = new HashMap<>();

    FenceWatch(SimulatedTime time) {
        this.time = time;
    }

    void sending(SessionFrame<LeaderOrder> frame) {
        long term = termOf(frame);
        for (LeaderOrder order : frame.messages()) {
            if (order instanceof LeaderOrder.Start(AttemptSpec attempt, var _)) {
                runs.put(attempt.number(), attempt.runName());
                latest.merge(
                        new RunInTerm(attempt.runName(), term),
                        new Started(attempt.number(), time.steps()),
                        (known, next) -> next.attempt() > known.attempt() ? next : known);
            } else if (order instanceof LeaderOrder.Reply reply && reply.ending() instanceof TaskEnding.Answered) {
                accepting(reply, term);
            }
        }
    }

    /** Notes which answers reach a leader before it replaces their attempt. It may pass those on at any later time. */
    void arriving(SessionFrame<Report> frame) {
        if (frame.first() > reportsInOrder.getOrDefault(frame.session(), 0L)) {
            // A leader drops what follows a gap, so only a later copy counts.
            return;
        }
        reportsInOrder.merge(frame.session(), frame.first() + frame.messages().size(), Math::max);
        for (Report report : frame.messages()) {
            if (report instanceof Report.AttemptEnded ended) {
                boolean inTime = !replaced(
                        new RunInTerm(runs.getOrDefault(ended.attempt(), ended.run()), termOf(frame)), ended.attempt());
                arrivedInTime.putIfAbsent(new AnswerInTerm(ended.attempt(), termOf(frame)), inTime);
            }
        }
    }

    void writing(long term, Map<String, byte[]> puts) {
        puts.forEach((key, value) -> {
            if (key.startsWith(CHECKPOINTS)) {
                byte[] newest = Cbor.read(Arrays.copyOfRange(value, 1, value.length), Checkpoints.class)
                        .entries()
                        .getFirst();
                long attempt = Cbor.read(newest, SimulatedAttempt.Count.class).attempt();
                if (replaced(new RunInTerm(key.substring(CHECKPOINTS.length()), term), attempt)) {
                    breaches.add("a checkpoint of attempt " + attempt + " was accepted after a later one began");
                }
            } else if (key.startsWith(NOTES) && !key.matches(".*/(rulings-.*|shown|cost)")) {
                byte[] answer = Cbor.read(Arrays.copyOfRange(value, 1, value.length), Note.class)
                        .answer();
                LeaderOrder.Reply reply = answer == null ? null : Cbor.read(answer, LeaderOrder.Reply.class);
                if (reply != null && reply.ending() instanceof TaskEnding.Answered) {
                    notedInTerm.merge(accepting(reply, term), term, Math::min);
                }
            }
        });
    }

    /**
     * Gives each report the number of its run's latest attempt, which is what a leader with no fence would take it for.
     */
    Packet disguise(Packet packet) {
        if (!(packet instanceof Packet.Reports(SessionFrame<Report> frame, Vitals vitals, long wallMillis))) {
            return packet;
        }
        List<Report> reports = frame.messages().stream()
                .map(report -> switch (report) {
                    case Report.Commit(String run, long attempt, int index, byte[] entry) ->
                        new Report.Commit(run, latest(run, frame, attempt), index, entry);
                    case Report.AttemptEnded(String run, long attempt, TaskEnding ending) ->
                        new Report.AttemptEnded(run, latest(run, frame, attempt), ending);
                    default -> report;
                })
                .toList();
        return new Packet.Reports(
                new SessionFrame<>(frame.session(), frame.received(), frame.first(), reports), vitals, wallMillis);
    }

    /** Checks an answer that a leader passes on or records, and returns its attempt. */
    private long accepting(LeaderOrder.Reply reply, long term) {
        long attempt = ((TaskEnding.Answered) reply.ending())
                .answer()
                .unpack(SimulatedAttempt.Count.class)
                .attempt();
        if (!arrivedInTime.getOrDefault(new AnswerInTerm(attempt, term), false)
                && notedInTerm.getOrDefault(attempt, term) >= term) {
            breaches.add("the answer of attempt " + attempt + " at " + reply.run()
                    + " was accepted after a later one began");
        }
        return attempt;
    }

    private long latest(String run, SessionFrame<?> frame, long otherwise) {
        return latest.getOrDefault(new RunInTerm(run, termOf(frame)), new Started(otherwise, 0))
                .attempt();
    }

    private boolean replaced(RunInTerm run, long attempt) {
        Started newest = latest.get(run);
        return newest != null && newest.attempt() > attempt && newest.step() < time.steps();
    }

    private static long termOf(SessionFrame<?> frame) {
        return frame.session() >> LeadNumbering.COUNT_BITS;
    }
}
