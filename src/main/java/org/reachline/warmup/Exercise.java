package org.reachline.warmup;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.reachline.task.CheckOptions;

/** Some models, and how to check them. */
record Exercise(Models models, CheckOptions options) {
    /** Makes the models only when their turn comes. */
    interface Models {
        /** Takes a folder that does not exist yet, and returns the files to check. */
        List<Path> writeTo(Path folder) throws IOException;
    }
}
