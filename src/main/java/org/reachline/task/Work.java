package org.reachline.task;

/** What was really done to get an answer. */
public record Work(
        long exploredStates,
        long componentsBuilt,
        long componentsReused,
        long configurationsReused,
        long resumedStates,
        long bytesSent) {
    public static final Work NONE = new Work(0, 0, 0, 0, 0, 0);

    public Work plus(Work other) {
        return new Work(
                exploredStates + other.exploredStates,
                componentsBuilt + other.componentsBuilt,
                componentsReused + other.componentsReused,
                configurationsReused + other.configurationsReused,
                resumedStates + other.resumedStates,
                bytesSent + other.bytesSent);
    }
}
