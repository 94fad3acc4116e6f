package org.reachline.generate.plant;

import java.util.List;

/** One configuration of a line, given by how it differs from the line's normal route. */
public sealed interface Mode {
    /** Returns the configuration's name. */
    String name();

    /** Returns the route in this mode. */
    List<Stage> applyTo(List<Stage> normal);

    /** The line as built. */
    record Normal(String name) implements Mode {
        @Override
        public List<Stage> applyTo(List<Stage> normal) {
            return normal;
        }
    }

    /** One station runs at another speed, or other equipment stands in for it. */
    record Replaced(String name, Stage standIn) implements Mode {
        @Override
        public List<Stage> applyTo(List<Stage> normal) {
            return normal.stream()
                    .map(stage -> stage.instance().equals(standIn.instance()) ? standIn : stage)
                    .toList();
        }
    }

    /** Parts go around one station. */
    record Bypassed(String name, String instance) implements Mode {
        @Override
        public List<Stage> applyTo(List<Stage> normal) {
            return normal.stream()
                    .filter(stage -> !stage.instance().equals(instance))
                    .toList();
        }
    }
}
