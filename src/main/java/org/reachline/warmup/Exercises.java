package org.reachline.warmup;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.reachline.generate.Generator;
import org.reachline.generate.family.Family;
import org.reachline.generate.night.NightManifest;
import org.reachline.task.CheckOptions;

/**
 * What a node practises. The compiler leaves out the branches that it has not seen taken, and starts again when one is,
 * so many small models of all kinds serve better than one large one.
 */
final class Exercises {
    private static final int NIGHTS = 2;
    private static final int REVISIONS = 8;
    private static final long NIGHT_STATES = 100_000;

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
    private static final List<Family> FAMILIES = List.of(Family.values());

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
                folder -> Generator.night(NIGHT_STATES, REVISIONS, seed, folder).revisions().stream()
                        .map(revision -> folder.resolve(revision.folder(), NightManifest.MAIN))
                        .toList(),
                CheckOptions.DEFAULT);
    }

    /** The second time through the families, each line has a second mode. */
    private static Exercise line(int number) {
        Family family = FAMILIES.get(number % FAMILIES.size());
        int modes = 1 + number / FAMILIES.size();
        return new Exercise(
                folder -> List.of(Generator.line(family, EXPLORED_STATES, modes, Family.COUNTED_SEED, folder)),
                EXPLORE);
    }
}
