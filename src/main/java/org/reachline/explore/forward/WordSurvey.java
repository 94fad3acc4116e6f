package org.reachline.explore.forward;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.reachline.explore.words.WordStore;
import org.reachline.platform.concurrent.Interruption;
import org.reachline.platform.memory.MemoryAccount;
import org.reachline.states.markings.MarkingDiagram;
import org.reachline.states.symbolic.Moves;
import org.reachline.states.symbolic.SetGraph;
import org.reachline.states.symbolic.StateSets;
import org.reachline.states.words.WordGraph;
import org.reachline.states.words.WordList;
import org.reachline.states.words.WordSets;

/**
 * Goes through the markings of a {@link WordStore} after the search. It turns the flagged ones into sets, among which it seeks standstills
 * as any other search does. One thread uses it.
 */
final class WordSurvey implements AutoCloseable {
    final GoalWatch goals;

    private final SetGraph graph;
    private final WordGraph wordGraph;
    private final WordStore store;
    private final MemoryAccount memory;
    private final WordSets sets;
    private final WordList words;
    private final StateSets source;
    private final Moves moves;

    private @Nullable MarkingLister lister;

    // The last marking that was looked at, and the last that was listed.
    private int seen;
    private int listed;

    WordSurvey(SetGraph graph, WordGraph wordGraph, WordStore store, MemoryAccount memory) {
        this.graph = graph;
        this.wordGraph = wordGraph;
        this.store = store;
        this.memory = memory;
        sets = new WordSets(graph.sets(), memory);
        words = new WordList(memory);
        source = graph.newSources(1);
        moves = graph.newMoves();
        goals = new GoalWatch(graph, source);
    }

    /** Lets it also make diagrams of the markings, of at most so many bytes. */
    void listMarkings(int mostBytes) {
        lister = new MarkingLister(graph.codec(), mostBytes, memory);
    }

    Optional<List<MarkingDiagram>> markingLists() {
        return lister == null ? Optional.empty() : lister.finish();
    }

    /** Looks at about so many markings or words, and returns whether more are left. */
    boolean advance(long work) {
        for (long done = 0; done < work; done++) {
            if (store.after(seen) == 0) {
                return lister != null && lister.listSome(this::listNext);
            }
            seen = store.after(seen);
            if (store.isFlagged(seen)
                    && (lister != null || graph.codec().nets().task().seeksStandstill())) {
                lookAt(seen);
                done += words.size;
            }
        }
        return true;
    }

    /** Forgets how far it has come, and its diagrams. */
    void abandon() {
        close();
        lister = null;
        seen = 0;
        listed = 0;
    }

    /** Gives each marking with its set to shards that have none. */
    void giveAll(ClockSetShards shards) {
        WordSets theirs = new WordSets(shards.graph.sets(), memory);
        for (int number = store.after(0); number != 0; number = store.after(number)) {
            Interruption.poll();
            int set = setOf(number, theirs);
            shards.restore(store.markingOf(number), set);
        }
    }

    @Override
    public void close() {
        if (lister != null) {
            lister.close();
        }
    }

    private void lookAt(int number) {
        graph.sets().collectIfDue(0, _ -> {});
        int set = graph.sets().store().intern(setOf(number, sets));
        source.size = 0;
        source.add(store.markingOf(number), 0, set);
        graph.findMoves(source, moves);
        goals.seekStandstill(0);
        if (lister != null) {
            lister.addIfAtRest(graph, source, 0);
        }
    }

    private boolean listNext(MarkingLister into) {
        if (store.after(listed) == 0) {
            return false;
        }
        listed = store.after(listed);
        into.add(store.markingOf(listed), 0, store.statesOf(listed));
        return true;
    }

    private int setOf(int number, WordSets maker) {
        words.size = 0;
        store.readVisited(number, words);
        return maker.setOf(wordGraph.fieldsOf(graph.codec().unpack(store.markingOf(number), 0)), words);
    }
}
