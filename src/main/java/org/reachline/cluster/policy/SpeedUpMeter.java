package org.reachline.cluster.policy;

import org.reachline.model.task.OwnerTime;
import org.reachline.model.task.Progress;
import org.reachline.model.task.SpeedUp;

/** Reads from a run's progress its {@link SpeedUp}, and how much of one core's work it has done. One thread uses it. */
final class SpeedUpMeter {
    /** Reports come at intervals, so a sample spans several. */
    private static final long SAMPLE_MILLIS = 1_000;

    /** The time within which new samples outweigh the old. */
    private static final double MEMORY_MILLIS = 10_000;

    /** What is usual counts for as much as samples of this length. */
    private static final double USUAL_MILLIS = 2_000;

    /** Fewer owners than this, on average, show nothing of a group. */
    private static final double LEAST_OWNERS = 1.5;

    /** New members join and states move within about this many samples. */
    private static final int SAMPLES_OF_A_MOVE = 2;

    /** No measured line waits more. A run that seems to has a slow member or a narrow phase, and may still gain. */
    private static final double MOST_WAITING_PER_PEER = 0.25;

    private OwnerTime sampled = OwnerTime.NONE;
    private long sampledAtMillis;
    private int heldCores;
    private int steadySamples;
    private double owners = 1;
    private long cpuMillis;
    private double doneMillis;

    // Sums over the samples of a group, in which older ones fade. They are of one average owner.
    private double spreadMillis;
    private double waitingMillis;
    private double busyMillisTimesPeers;

    /** Takes a run's latest progress, and the cores that it has. */
    void observe(Progress progress, int cores, long nowMillis) {
        OwnerTime time = progress.time();
        steadySamples = cores == heldCores ? steadySamples : 0;
        heldCores = cores;
        if (sampled.totalMillis() == 0 || time.totalMillis() < sampled.totalMillis()) {
            sampled = time;
            sampledAtMillis = nowMillis;
        } else if (time.totalMillis() > sampled.totalMillis() && nowMillis - sampledAtMillis >= SAMPLE_MILLIS) {
            sample(time, cores, nowMillis - sampledAtMillis);
            sampled = time;
            sampledAtMillis = nowMillis;
        }
        doneMillis += Math.max(0, progress.cpuMillis() - cpuMillis) / SpeedUp.workFactor(owners);
        cpuMillis = Math.max(cpuMillis, progress.cpuMillis());
    }

    /** Returns the time that one core would have taken for the work so far. */
    long doneMillis() {
        return Math.round(doneMillis);
    }

    SpeedUp speedUp(int usefulCores) {
        SpeedUp usual = SpeedUp.usual(usefulCores);
        if (busyMillisTimesPeers == 0) {
            return usual;
        }
        double trust = spreadMillis / (spreadMillis + USUAL_MILLIS);
        double shown = Math.min(MOST_WAITING_PER_PEER, waitingMillis / busyMillisTimesPeers);
        return new SpeedUp(trust * shown + (1 - trust) * usual.waitingPerPeer());
    }

    /** Owners also wait while their group changes, which says nothing of the search. So only a steady group counts. */
    private void sample(OwnerTime time, int cores, long millis) {
        double total = (double) (time.totalMillis() - sampled.totalMillis());
        double waitingPart = Math.clamp((time.waitingMillis() - sampled.waitingMillis()) / total, 0, 1);
        owners = Math.clamp(total / millis, 1, Math.max(1, cores));
        boolean searched = waitingPart < 1 && time.searchingMillis() > sampled.searchingMillis();
        steadySamples = searched ? steadySamples + 1 : 0;
        double counted = owners >= LEAST_OWNERS && steadySamples > SAMPLES_OF_A_MOVE ? (double) millis : 0;
        double kept = Math.exp(-millis / MEMORY_MILLIS);
        spreadMillis = kept * spreadMillis + counted;
        waitingMillis = kept * waitingMillis + counted * waitingPart;
        busyMillisTimesPeers = kept * busyMillisTimesPeers + counted * (1 - waitingPart) * (owners - 1);
    }
}
