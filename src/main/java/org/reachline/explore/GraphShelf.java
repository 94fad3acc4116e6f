package org.reachline.explore;

import java.util.Optional;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Task;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.PartStore;

/** Where an explorer's owners keep their parts, and find those of earlier searches. Thread-safe; calls may block. */
public interface GraphShelf {
    /** Keeps nothing. */
    GraphShelf NONE = new GraphShelf() {
        @Override
        public PartStore parts() {
            return PartStore.NONE;
        }

        @Override
        public Optional<GraphManifest> graphFor(Task task, CheckOptions options) {
            return Optional.empty();
        }
    };

    PartStore parts();

    /** Returns a whole graph with a task's states, in that task's indexes, if one is kept and the options allow its use. */
    Optional<GraphManifest> graphFor(Task task, CheckOptions options);
}
