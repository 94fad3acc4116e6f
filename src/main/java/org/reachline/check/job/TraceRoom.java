package org.reachline.check.job;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.model.task.Witness;

/** The one limit on all the traces of a result, which the shortest get. All of them ask before the first hears. Use once. */
final class TraceRoom {
    private static final long MAX_CHARACTERS = 16_000_000;

    static final String LEFT_OUT = String.format(
            Locale.ROOT,
            "the trace is left out, since those of one result may have %,d steps and %,d characters of names in all, and must be found within the memory and the time limit",
            Witness.MAX_MOVES,
            MAX_CHARACTERS);

    private final List<Trace> asking = new ArrayList<>();
    private final List<Trace> askingLast = new ArrayList<>();
    private @Nullable Set<Trace> given;
    private long length;
    private long characters;

    /** Of equally long traces, the one that asks first comes first. */
    void ask(Trace trace) {
        checkState(given == null, "the room has been given away");
        asking.add(trace);
    }

    /** Such a trace comes after all others, however short it is. */
    void askForWhatIsLeft(Trace trace) {
        checkState(given == null, "the room has been given away");
        askingLast.add(trace);
    }

    /** Whether the very trace that has asked is kept. */
    boolean holds(Trace trace) {
        return given().contains(trace);
    }

    /** Gives the room away, and returns what is left of it. */
    TraceRoom rest() {
        var _ = given();
        TraceRoom rest = new TraceRoom();
        rest.length = length;
        rest.characters = characters;
        return rest;
    }

    private Set<Trace> given() {
        if (given == null) {
            given = shortest();
        }
        return given;
    }

    private Set<Trace> shortest() {
        Set<Trace> kept = Sets.newIdentityHashSet();

        asking.sort(Comparator.comparingLong(Trace::length));
        askingLast.sort(Comparator.comparingLong(Trace::length));
        for (Trace trace : Iterables.concat(asking, askingLast)) {
            if (length + trace.length() <= Witness.MAX_MOVES && characters + trace.characters() <= MAX_CHARACTERS) {
                kept.add(trace);
                length += trace.length();
                characters += trace.characters();
            }
        }
        return kept;
    }
}
