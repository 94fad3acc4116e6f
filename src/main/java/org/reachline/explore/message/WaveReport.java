package org.reachline.explore.message;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.reachline.explore.shard.SightingLog;

/**
 * What some workers report, added up.
 *
 * @param sentBytes the size of the batches that they have sent since their last reports; no batch is empty
 * @param receivedBytes the size of those that they have taken in since then
 * @param unsettled how many of them have states to send, or files to read or write
 * @param states the visited states of each configuration; empty if none of them has tables
 * @param time how they spent the time since then
 * @param work what they did since then, as {@link org.reachline.explore.shard.Shards#takeWork} counts it
 * @param networkBytes what they put on the network since then
 */
public record WaveReport(
        long sentBytes,
        long receivedBytes,
        int unsettled,
        long pendingMarkings,
        long pendingWork,
        long[] states,
        long memoryBytes,
        TimeAccount time,
        long work,
        long networkBytes,
        List<Note> notes) {
    public static final WaveReport NONE =
            new WaveReport(0, 0, 0, 0, 0, new long[0], 0, TimeAccount.NONE, 0, 0, List.of());

    public WaveReport plus(WaveReport other) {
        long[] allStates = Arrays.copyOf(states, Math.max(states.length, other.states.length));
        for (int index = 0; index < other.states.length; index++) {
            allStates[index] = Math.addExact(allStates[index], other.states[index]);
        }
        return new WaveReport(
                sentBytes + other.sentBytes,
                receivedBytes + other.receivedBytes,
                unsettled + other.unsettled,
                pendingMarkings + other.pendingMarkings,
                pendingWork + other.pendingWork,
                allStates,
                memoryBytes + other.memoryBytes,
                time.plus(other.time),
                work + other.work,
                networkBytes + other.networkBytes,
                other.notes.isEmpty() ? notes : joined(notes, other.notes));
    }

    /** Each worker may sight every goal, so repeats are dropped on the way. */
    private static List<Note> joined(List<Note> some, List<Note> others) {
        List<Note> joined = new ArrayList<>();
        SightingLog sightings = new SightingLog();
        for (Note note : Iterables.concat(some, others)) {
            if (note instanceof Note.Sighted sighted) {
                sightings.add(sighted.sighting());
            } else {
                joined.add(note);
            }
        }
        sightings.list().forEach(sighting -> joined.add(new Note.Sighted(sighting)));
        return List.copyOf(joined);
    }

    public long totalStates() {
        return Arrays.stream(states).reduce(0, Math::addExact);
    }

    public <T extends Note> List<T> notesOf(Class<T> kind) {
        return notes.stream().filter(kind::isInstance).map(kind::cast).toList();
    }
}
