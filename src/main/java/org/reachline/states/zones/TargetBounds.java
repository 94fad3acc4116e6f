package org.reachline.states.zones;

import java.util.Arrays;
import java.util.function.Consumer;
import org.reachline.states.clocks.WaitEffect;

/** Finds the moments at which a {@link RowMap} leads into a set. One thread uses it at a time. */
public final class TargetBounds {
    private final ZoneForm form;
    private final MappedRows mapped;
    private final Consumer<Zone> receiver;
    private final Consumer<Zone> imposeOnPiece = this::imposeOnPiece;
    private final Zone narrowed = new Zone();
    private final Zone successors = new Zone();
    private final ZoneUnion zones;
    private RowMap map = new RowMap(new int[0], new long[0], Phase.START);
    private long work;

    /** How many rows of the target's matrices bound the others from above. */
    private int boundedRows;

    /** The receiver may change each zone. */
    public TargetBounds(ZoneForm form, Consumer<Zone> receiver) {
        this.form = form;
        this.receiver = receiver;
        mapped = new MappedRows(form);
        zones = form.newUnion();
    }

    /** Returns a measure of its work so far. */
    public long work() {
        return work + zones.comparisons();
    }

    /**
     * Takes a set, and the map into its rows, which has no stop for a time. A time that waits add to may pass 0, and is then as good as 0. A
     * plain zone says so by dropping its upper bounds, and a product by a stop.
     */
    public void aim(ZoneSet targets, RowMap into) {
        zones.load(targets);
        boolean adds = targets.timed == WaitEffect.ADDS;
        boundedRows = adds && form.period() == 0 ? targets.rows - 1 : targets.rows;
        map = adds && form.period() != 0
                ? new RowMap(into.rows(), Arrays.copyOf(into.stops(), into.rows().length), into.phase())
                : into;
    }

    /** Gives zones that make up those of some moments that lead into the set. It changes the moments. */
    public void impose(Zone moments) {
        mapped.forEachPiece(moments, map, imposeOnPiece);
    }

    private void imposeOnPiece(Zone piece) {
        if (boundedRows < mapped.load(successors, piece).size) {
            successors.lower(boundedRows);
        }
        zones.forEachNear(successors, target -> {
            work += 2L * successors.size;
            if (mapped.restrict(narrowed.load(piece), target, boundedRows)) {
                receiver.accept(narrowed);
            }
        });
    }
}
