package org.reachline.tools.warmup;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.reachline.model.task.CheckOptions;

/** Some models, how to check them, and after how long to give them up. */
record Exercise(Models models, CheckOptions options, Duration allowance) {
    /** The driver has a node of its own if the tasks need only one. */
    int nodes() {
        return Math.max(2, options.spread());
    }

    /** Makes the models only when their turn comes. */
    interface Models {
        /** Takes a folder that does not exist yet, and returns the files to check. */
        List<Path> writeTo(Path folder) throws IOException;
    }
}
