package org.reachline.explore.coordinator;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.SearchParty;

/** Reads from a survey how fast each owner is: the work that it has done, by the time for which it was busy. */
final class OwnerSpeeds {
    private static final double SLOWEST = 0.25;

    /** A faster owner also fills its memory sooner. */
    private static final double FASTEST = 1.5;

    /** Each owner counts as if it had also done this part of an equal share, at the average speed. */
    private static final double ASSUMED_PART = 0.125;

    private OwnerSpeeds() {}

    /** Returns each owner's part of the group's speed. One that has done little counts as average, and so do all until they have worked for about {@code settlingNanos}. */
    static double[] of(List<SearchParty> owners, List<Note.Surveyed> surveys, long settlingNanos) {
        double work =
                surveys.stream().mapToLong(survey -> survey.sample().work()).sum() + 1.0;
        double nanos = surveys.stream().mapToLong(Note.Surveyed::busyNanos).sum() + 1.0;
        double prior = Math.max(ASSUMED_PART / Math.max(1, surveys.size()), settlingNanos / nanos);
        Map<Integer, Double> byWorker = new HashMap<>();
        for (Note.Surveyed survey : surveys) {
            double speed = (survey.sample().work() / work + prior) / (survey.busyNanos() / nanos + prior);
            byWorker.put(survey.worker(), Math.clamp(speed, SLOWEST, FASTEST));
        }
        double[] speeds = owners.stream()
                .mapToDouble(owner -> byWorker.getOrDefault(owner.number(), 1.0))
                .toArray();
        double sum = Arrays.stream(speeds).sum();
        return Arrays.stream(speeds).map(speed -> speed / sum).toArray();
    }
}
