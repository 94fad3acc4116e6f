package org.reachline.cluster.policy;

/** The processor time that some work has had since it last gained a verdict or an answer. One thread uses it. */
public final class FruitlessWork {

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

    /** Returns its {@link Demand#staleness}, which is 0 while the patience lasts, and one more each time that the time has grown by a factor. */
    public int staleness(long patienceMillis, int growth) {
        int steps = 0;
        for (long bound = patienceMillis; millis > bound; bound *= growth) {
            steps++;
        }
        return steps;
    }
}
