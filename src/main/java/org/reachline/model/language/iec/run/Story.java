package org.reachline.model.language.iec.run;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.reachline.model.language.iec.network.Block;
import org.reachline.model.language.iec.network.Event;

/** Tells what happens in one reaction, in the user's names. The end of a long one is left out. Not thread-safe. */
final class Story {
    private static final int LONGEST = 400;

    private final StringBuilder text = new StringBuilder();

    /** The block whose move the text ends with. */
    private @Nullable Block moving;

    private boolean cut;
    private boolean ended;

    /** The event is the one that starts the block, if this is its first move. */
    void move(Block block, @Nullable Event event, String source, String target) {
        if (event == null && block == moving) {
            append(() -> " -> " + target);
        } else {
            add(() -> (block.path.isEmpty() ? "" : (event == null ? block.path : event.path()) + " ") + source + " -> "
                    + target);
        }
        moving = block;
    }

    void add(Supplier<String> part) {
        append(() -> (text.isEmpty() ? "" : ", ") + part.get());
        moving = null;
    }

    /** Nothing further is told. */
    void end() {
        ended = true;
    }

    private void append(Supplier<String> part) {
        if (ended) {
            return;
        }
        cut |= text.length() > LONGEST;
        if (!cut) {
            text.append(part.get());
        }
    }

    @Override
    public String toString() {
        return text + (cut ? ", ..." : "");
    }
}
