package org.reachline.warmup;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.generate.Generator;
import org.reachline.generate.LineBrief;
import org.reachline.generate.plant.Pace;
import org.reachline.generate.plant.RouteShape;
import org.reachline.generate.text.ModelFiles;
import org.reachline.task.CheckOptions;

/**
 * What a node practises. The compiler leaves out the branches that it has not seen taken, and starts again when one is,
 * so many small models of all kinds serve better than one large one.
 */
final class Exercises {
    private static final int NIGHTS = 2;
    private static final int REVISIONS = 8;
    private static final long COMPOSED_STATES = 1_000_000;

    /** The code that runs once for each message is compiled only after some ten thousand of them. */
    private static final int EXPLORED_LINES = 24;

    private static final long EXPLORED_STATES = 400_000;
    private static final long CHECKPOINT_MILLIS = 500;

    static final CheckOptions EXPLORE = new CheckOptions(
            false,
            CheckOptions.Method.AUTO,
            PracticeGroup.NODES,
            CheckOptions.DEFAULT.maxStates(),
            false,
            CHECKPOINT_MILLIS);

    private static final List<RingNet> NETS = List.of(new RingNet(4, 4, 3), new RingNet(11, 3, 1));
    private static final List<LineBrief> LINES = List.of(
            new LineBrief("Line", Pace.SHORT, RouteShape.CHAIN, 1),
            new LineBrief("Line", Pace.SHORT, RouteShape.ROBOT, 2),
            new LineBrief("Line", Pace.UNTIMED, RouteShape.CHAIN, 1),
            new LineBrief("Line", Pace.WINDOWS, RouteShape.CHAIN, 1),
            new LineBrief("Line", Pace.SHORT, RouteShape.RING, 1),
            new LineBrief("Line", Pace.LONG, RouteShape.CHAIN, 2),
            new LineBrief("Line", Pace.SHORT, RouteShape.REENTRANT, 1),
            new LineBrief("Line", Pace.SHORT, RouteShape.CHAIN, 3));

    private Exercises() {}

    /** Nights come first: every job needs their code, and it would crowd exploration's out of the compiler's queue. */
    static List<Exercise> all() {
        List<Exercise> exercises = new ArrayList<>();
        IntStream.range(0, NIGHTS).mapToObj(Exercises::night).forEach(exercises::add);
        NETS.forEach(net -> exercises.add(new Exercise(net, EXPLORE)));
        IntStream.range(0, EXPLORED_LINES).mapToObj(Exercises::line).forEach(exercises::add);
        return exercises;
    }

    private static Exercise night(int seed) {
        return new Exercise(
                folder -> Generator.night(COMPOSED_STATES, REVISIONS, seed, folder).revisions().stream()
                        .map(revision -> folder.resolve(revision.folder(), ModelFiles.MAIN))
                        .toList(),
                CheckOptions.DEFAULT);
    }

    private static Exercise line(int seed) {
        return new Exercise(
                folder -> {
                    Generator.line(LINES.get(seed % LINES.size()), EXPLORED_STATES, seed, folder);
                    return List.of(folder.resolve(ModelFiles.MAIN));
                },
                EXPLORE);
    }
}
