package org.reachline.states.encoding;

import java.util.function.IntUnaryOperator;
import org.reachline.states.encoding.field.TokenField;
import org.reachline.states.encoding.kernel.StatePrefix;
import org.reachline.states.encoding.probe.Probe;

/** Turns the tokens that a probe has seen into bits for each configuration and place. */
final class Widths {
    /** From this many widenings on, every place is widened, so that restarts stay few. */
    private static final int PATIENCE = 2;

    private Widths() {}

    /** Returns just enough for what was seen. */
    static int[][] exact(Probe probe) {
        return map(probe, StatePrefix::bitsFor);
    }

    /** Leaves room for twice what was seen, but takes a place that never had two tokens to be safe. */
    static int[][] guess(Probe probe) {
        return map(probe, tokens -> tokens <= 1 ? 1 : StatePrefix.bitsFor(2L * tokens));
    }

    /** Doubles the bits of the places that outgrew theirs. */
    static int[][] widen(Encoding encoding, Probe probe) {
        int[][] needed = exact(probe);
        int[][] widths = guess(probe);
        for (int configuration = 0; configuration < widths.length; configuration++) {
            for (int place = 0; place < widths[configuration].length; place++) {
                int old = encoding.widths()[configuration][place];
                int grown = needed[configuration][place] > old ? 2 * old : old + encoding.widenings() / PATIENCE;
                widths[configuration][place] =
                        Math.clamp(grown, widths[configuration][place], TokenField.Count.MAX_WIDTH);
            }
        }
        return widths;
    }

    private static int[][] map(Probe probe, IntUnaryOperator width) {
        int[][] widths = probe.mostTokens();
        for (int[] places : widths) {
            for (int place = 0; place < places.length; place++) {
                places[place] = Math.min(width.applyAsInt(places[place]), TokenField.Count.MAX_WIDTH);
            }
        }
        return widths;
    }
}
