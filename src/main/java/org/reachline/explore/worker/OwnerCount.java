package org.reachline.explore.worker;

import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.group.Actor;
import org.reachline.explore.group.SearchEnvironment;
import org.reachline.explore.message.Note;
import org.reachline.explore.shard.ShardCounter;
import org.reachline.states.graph.Tally;

/** One owner's final count, and the storing of its parts that may follow. Used by that worker's thread. */
final class OwnerCount {
    private final SearchEnvironment environment;
    private final Actor worker;
    private final Consumer<Note> notes;
    private @Nullable PartKeeper keeper;

    /** What it has counted, while it still stores its parts. */
    private List<Tally> tallies = List.of();

    private boolean keepsParts;
    private boolean done;

    OwnerCount(SearchEnvironment environment, Actor worker, Consumer<Note> notes) {
        this.environment = environment;
        this.worker = worker;
        this.notes = notes;
    }

    /** Makes it store the states as parts before it gives its count. */
    void keepParts() {
        keepsParts = true;
    }

    boolean isDone() {
        return done;
    }

    /** Does a bounded amount of work, and returns whether it could. */
    boolean advance(ShardCounter shards) {
        if (keeper == null) {
            shards.countSome().ifPresent(all -> {
                tallies = all;
                if (keepsParts) {
                    shards.expectParts();
                }
                shards.markingLists().ifPresent(lists -> notes.accept(new Note.Listed(lists)));
                keeper = new PartKeeper(environment, worker, keepsParts ? shards.parts() : Collections.emptyIterator());
            });
            return true;
        }
        boolean busy = keeper.advance();
        if (keeper.isDone()) {
            notes.accept(new Note.Kept(keeper.kept()));
            notes.accept(new Note.Counted(tallies));
            done = true;
        }
        return busy;
    }
}
