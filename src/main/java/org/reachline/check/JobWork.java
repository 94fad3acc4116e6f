package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.reachline.model.task.Work;

/**
 * What a job really did, and the wall time that it took.
 *
 * @param savedCpuSeconds the processor time that it had taken to compute what came from the store instead
 * @param graphMissing whether it was to keep its graph, and the store does not have all of that
 * @param cpuSeconds the processor time of its tasks and of its own steps; null in a result from before 0.7.0
 * @param startedMillis when it first got its turn, from the epoch; likewise
 */
@JsonNaming(SnakeCaseStrategy.class)
public record JobWork(
        long exploredStates,
        long componentsBuilt,
        long componentsReused,
        long configurationsReused,
        long resumedStates,
        long bytesSent,
        double savedCpuSeconds,
        double seconds,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean graphMissing,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Double cpuSeconds,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long startedMillis) {
    public static JobWork of(Work work, Duration elapsed) {
        return new JobWork(
                work.exploredStates(),
                work.componentsBuilt(),
                work.componentsReused(),
                work.configurationsReused(),
                work.resumedStates(),
                work.bytesSent(),
                work.savedMillis() / 1000.0,
                elapsed.toMillis() / 1000.0,
                false,
                null,
                null);
    }

    JobWork withoutGraph() {
        return with(seconds, true, cpuSeconds, startedMillis);
    }

    public JobWork after(Duration elapsed) {
        return with(elapsed.toMillis() / 1000.0, graphMissing, cpuSeconds, startedMillis);
    }

    JobWork costing(long cpuMillis, long started) {
        return with(seconds, graphMissing, cpuMillis / 1000.0, started);
    }

    private JobWork with(double otherSeconds, boolean lacksGraph, @Nullable Double cpu, @Nullable Long started) {
        return new JobWork(
                exploredStates,
                componentsBuilt,
                componentsReused,
                configurationsReused,
                resumedStates,
                bytesSent,
                savedCpuSeconds,
                otherSeconds,
                lacksGraph,
                cpu,
                started);
    }
}
