package org.reachline.model.task;

import com.google.common.math.LongMath;

/**
 * What was really done to get an answer. Numbers of states stop at the largest {@code long}.
 *
 * @param savedMillis the processor time that it had taken to compute what came from the store instead
 */
public record Work(
        long exploredStates,
        long componentsBuilt,
        long componentsReused,
        long configurationsReused,
        long resumedStates,
        long bytesSent,
        long savedMillis) {
    public static final Work NONE = new Work(0, 0, 0, 0, 0, 0);

    public Work(
            long exploredStates,
            long componentsBuilt,
            long componentsReused,
            long configurationsReused,
            long resumedStates,
            long bytesSent) {
        this(exploredStates, componentsBuilt, componentsReused, configurationsReused, resumedStates, bytesSent, 0);
    }

    public static Work saving(long millis) {
        return new Work(0, 0, 0, 0, 0, 0, millis);
    }

    public Work plus(Work other) {
        return new Work(
                LongMath.saturatedAdd(exploredStates, other.exploredStates),
                componentsBuilt + other.componentsBuilt,
                componentsReused + other.componentsReused,
                configurationsReused + other.configurationsReused,
                LongMath.saturatedAdd(resumedStates, other.resumedStates),
                bytesSent + other.bytesSent,
                savedMillis + other.savedMillis);
    }
}
