package org.reachline.compose;

import java.math.BigInteger;
import java.util.List;
import org.reachline.compose.diagram.Forest;

/** Finds all moments of a task, and the states by which each configuration is entered. */
final class Reachability {
    private final SymbolicTask task;
    private final Forest forest;
    private final List<Forest.Root> entered;
    private final List<Forest.Root> moments;

    Reachability(SymbolicTask task) {
        this.task = task;
        forest = task.forest;
        entered = task.holdEach(task::start);
        moments = task.holdEach(_ -> Forest.EMPTY);
    }

    int entered(Mode mode) {
        return entered.get(mode.index()).get();
    }

    int moments(Mode mode) {
        return moments.get(mode.index()).get();
    }

    /** Returns about how many moments are known so far. It may be called from within {@link #run}. */
    BigInteger known() {
        return task.modes.stream()
                .map(mode -> task.counter
                        .size(moments(mode))
                        .max(task.counter.size(mode.saturation().partialResult())))
                .reduce(BigInteger.ZERO, BigInteger::add);
    }

    void run() {
        boolean grew = true;
        while (grew) {
            grew = false;
            for (Mode mode : task.modes) {
                if (forest.difference(entered(mode), moments(mode)) != Forest.EMPTY) {
                    grew = true;
                    extend(mode);
                    for (Passage passage : task.leaving(mode)) {
                        if (passage.carry().isPresent()) {
                            entered.get(passage.target()).add(task.cross(passage, moments(mode)));
                        }
                    }
                }
            }
        }
    }

    private void extend(Mode mode) {
        Forest.Root all = moments.get(mode.index());
        int strategy = Integer.getInteger("s", 4);
        var closing = new org.reachline.compose.diagram.TimeSaturation(forest, mode.saturation());
        int rounds = 0;
        if (strategy == 4) {
            all.set(closing.close(
                    forest.union(all.get(), mode.saturation().close(entered(mode))),
                    all.get(),
                    mode.dynamics().tick()));
            if (Boolean.getBoolean("v"))
                System.err.println("moments " + task.counter.size(all.get()) + " work " + forest.meter.work());
            return;
        }
        try (Forest.Root wave = forest.hold(mode.saturation().close(entered(mode)))) {
            while (true) {
                int before = all.get();
                all.add(wave.get());
                if (all.get() == before) {
                    break;
                }
                rounds++;
                if (strategy == 1) {
                    wave.set(mode.saturation()
                            .closedImage(wave.get(), mode.dynamics().tick()));
                } else if (strategy == 2) {
                    wave.set(mode.saturation()
                            .closedImage(all.get(), mode.dynamics().tick()));
                } else if (strategy == 3) {
                    wave.set(mode.saturation()
                            .closedImage(
                                    forest.difference(wave.get(), before),
                                    mode.dynamics().tick()));
                }
                forest.tidy();
            }
        }
        if (Boolean.getBoolean("v"))
            System.err.println(
                    "rounds " + rounds + " moments " + task.counter.size(all.get()) + " work " + forest.meter.work());
    }
}
