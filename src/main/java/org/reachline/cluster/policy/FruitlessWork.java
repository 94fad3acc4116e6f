package org.reachline.cluster.policy;

/** The processor time that some work has had since it last gained a verdict or an answer. One thread uses it. */
public final class FruitlessWork {
    /** Work becomes one step staler each time that this time has grown by so much. So all the turns that it may have lost come to a third of its last. */
    private static final int GROWTH_PER_STEP = 4;

    private long millis;
    private long fruitfulMillis;

    public void spend(long cpuMillis) {
        millis += cpuMillis;
    }

    public void noteGain() {
        fruitfulMillis += millis;
        millis = 0;
    }

    /** Returns the time that it had before its last gain. */
    public long fruitfulMillis() {
        return fruitfulMillis;
    }

    /** Returns its {@link Demand#staleness}, which is 0 while the patience lasts. */
    public int staleness(long patienceMillis) {
        int steps = 0;
        for (long bound = patienceMillis; millis > bound; bound *= GROWTH_PER_STEP) {
            steps++;
        }
        return steps;
    }
}
