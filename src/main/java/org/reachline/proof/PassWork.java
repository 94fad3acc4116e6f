package org.reachline.proof;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.reachline.decide.Resources;
import org.reachline.platform.concurrent.Interruption;

/** Collects the pieces of one pass of the ladder that can be done at once, and does them on the cores at hand. One thread uses it. */
final class PassWork {
    private final Resources resources;
    private final BooleanSupplier isNeedless;
    private final List<Runnable> pieces = new ArrayList<>();
    private final AtomicBoolean dropped = new AtomicBoolean();

    /** @param isNeedless is asked whenever a piece has ended. Once it is true, the pieces that run are interrupted, and no others begin. */
    PassWork(Resources resources, BooleanSupplier isNeedless) {
        this.resources = resources;
        this.isNeedless = isNeedless;
    }

    void add(Runnable piece) {
        pieces.add(piece);
    }

    /** The pieces of one cluster wait for the same lemmas, so those that run at once should be of different ones. */
    void addInTurns(List<List<Runnable>> byCluster) {
        int turns = byCluster.stream().mapToInt(List::size).max().orElse(0);
        IntStream.range(0, turns)
                .forEach(turn ->
                        byCluster.stream().filter(own -> turn < own.size()).forEach(own -> add(own.get(turn))));
    }

    /** Does the pieces that have been added since the last call. */
    void doAll() {
        Interruption.untilInterrupted(() -> Interruption.run(dropped::get, this::doPieces));
        pieces.clear();
        Interruption.poll();
    }

    private void doPieces() {
        var _ = resources.map(pieces, piece -> {
            piece.run();
            if (isNeedless.getAsBoolean()) {
                dropped.set(true);
            }
            return true;
        });
    }
}
