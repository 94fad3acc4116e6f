package org.reachline.tools.bench;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the checks run: on the cluster in {@code clusterFile} if there is one, else on {@code nodes} node processes
 * started for the purpose, else locally.
 *
 * @param launcher the command that starts the copy of Reachline to be timed
 * @param threads for a local check or for each node that is started
 * @param checkOptions further options for {@code check}
 */
public record Setup(
        List<String> launcher,
        @Nullable Path clusterFile,
        int nodes,
        @Nullable Integer threads,
        @Nullable String memory,
        List<String> checkOptions) {
    public Setup {
        checkArgument(nodes >= 0, "--nodes cannot be negative");
        checkArgument(clusterFile == null || nodes == 0, "give --cluster or --nodes, not both");
    }

    List<String> limits() {
        List<String> limits = new ArrayList<>();
        if (threads != null) {
            limits.addAll(List.of("--threads", threads.toString()));
        }
        if (memory != null) {
            limits.addAll(List.of("--memory", memory));
        }
        return limits;
    }
}
