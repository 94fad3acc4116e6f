package org.reachline.explore.worker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.SearchEnvironment;
import org.reachline.explore.message.Note;
import org.reachline.states.graph.OutgrownException;
import org.reachline.states.part.GraphManifest;
import org.reachline.states.part.PlacedPart;

/** Reads some parts of a kept graph into one worker's shards, a few ahead. Used by that worker's thread. */
final class PartReader implements StateReader {
    private static final int MOST_AHEAD = 2;

    private final Actor worker;
    private final Consumer<PlacedPart> shards;
    private final Consumer<Note> notes;
    private final Deque<Supplier<CompletableFuture<PlacedPart>>> unread = new ArrayDeque<>();
    private final Deque<PlacedPart> read = new ArrayDeque<>();

    /** A part that is lost or does not fit stays in this count, so the worker never seems to have finished. */
    private int ahead;

    PartReader(
            SearchEnvironment environment,
            Actor worker,
            List<GraphManifest.Section> wanted,
            Consumer<PlacedPart> shards,
            Consumer<Note> notes) {

        this.worker = worker;
        this.shards = shards;
        this.notes = notes;
        wanted.forEach(section -> section.parts()
                .forEach(name -> unread.add(() -> environment.onShelf(shelf ->
                        new PlacedPart(shelf.parts().load(name), section.configuration(), section.places())))));
    }

    @Override
    public boolean finished() {
        return unread.isEmpty() && ahead == 0;
    }

    @Override
    public boolean advance() {
        for (; ahead < MOST_AHEAD && !unread.isEmpty(); ahead++) {
            worker.await(unread.remove().get(), read::add, _ -> notes.accept(new Note.PartLost()));
        }
        PlacedPart arrived = read.poll();
        if (arrived == null) {
            return false;
        }
        try {
            shards.accept(arrived);
            ahead--;
        } catch (OutgrownException e) {
            notes.accept(new Note.Outgrown(e.source()));
        }
        return true;
    }
}
