package org.reachline.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/** The label of an edge: a wait, then a step or a switch. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Move {
    long delay();

    /** Returns the same step or switch after another wait. */
    default Move withDelay(long delay) {
        return switch (this) {
            case Fire fire -> new Fire(delay, fire.transitions());
            case Reconfigure change -> new Reconfigure(delay, change.switchIndex());
        };
    }

    /** Fires a step; its transitions' indexes ascend. */
    record Fire(long delay, List<Integer> transitions) implements Move {}

    /** Takes the model's switch of this index. */
    record Reconfigure(long delay, int switchIndex) implements Move {}
}
