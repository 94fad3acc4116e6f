package org.reachline.explore.shard;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.reachline.states.graph.Tally;
import org.reachline.states.part.PackedPart;

/**
 * The shards of an owner that has counted its states, and now works on sets of them. {@link #expand} carries out its orders, and
 * those count as pending. It gains no states, and they neither move nor are saved.
 */
public interface BackwardShards extends Shards {
    /** Takes orders, at a consistent cut at which any earlier ones are done or given up. Only the last may need batches. */
    void obey(List<SetOrder> orders);

    List<SetOrder.Answer> takeAnswers();

    @Override
    default void addEntries() {
        throw new IllegalStateException("the states are counted");
    }

    @Override
    default Iterator<byte[]> snapshot() {
        throw new IllegalStateException("the states are counted");
    }

    @Override
    default Optional<List<Tally>> countSome() {
        throw new IllegalStateException("the states are counted");
    }

    @Override
    default Iterator<PackedPart> parts() {
        throw new IllegalStateException("the states are counted");
    }

    @Override
    default Sample takeSample(int size) {
        throw new IllegalStateException("the states are counted");
    }

    @Override
    default List<Sighting> takeSightings() {
        return List.of();
    }
}
