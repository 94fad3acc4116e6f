package org.reachline.explore.worker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.Session;
import org.reachline.explore.log.StateLog;
import org.reachline.explore.message.Note;
import org.reachline.explore.message.Slice;
import org.reachline.explore.table.Shape;
import org.reachline.graph.Expander;
import org.reachline.graph.StateBuffer;
import org.reachline.graph.StateGraph;
import org.reachline.graph.Tally;

/**
 * What one worker has found under one encoding, whoever owns it: its log and its counts. Used by that worker's thread.
 */
final class Search {
    private final StateGraph graph;
    private final Shape shape;
    private final Expander expander;
    private final StateLog log;
    private final List<Note> notes = new ArrayList<>();

    Search(Session session, Actor worker, StateGraph graph, LongSupplier segmentNumbers) {
        this.graph = graph;
        shape = Shape.of(graph);
        expander = graph.newExpander();
        log = new StateLog(session, worker, shape, segmentNumbers, notes::add);
    }

    StateGraph graph() {
        return graph;
    }

    Shape shape() {
        return shape;
    }

    StateLog log() {
        return log;
    }

    List<Tally> tallies() {
        return expander.tallies();
    }

    /** Replaces the buffer's content by a chunk's successors, and returns the index of the first state not expanded. */
    int expand(long[] states, Slice chunk, StateBuffer successors) {
        successors.setLength(0);
        int done = expander.expand(states, chunk.from(), chunk.to(), successors);
        for (Expander.Sighting sighting : expander.sightings()) {
            note(new Note.Found(sighting.goal(), new Slice(chunk.segment(), sighting.index(), sighting.index() + 1)));
        }
        return done;
    }

    void note(Note note) {
        notes.add(note);
    }

    List<Note> takeNotes() {
        List<Note> taken = List.copyOf(notes);
        notes.clear();
        return taken;
    }
}
