package org.reachline.model.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.reachline.model.Move;

final class FoundPathsTest {
    @Test
    void theShortestKeepTheirTracesInWhateverOrderTheyCome() {
        for (List<Integer> lengths : Collections2.permutations(List.of(10, 30, 55, 60, 100, 101))) {
            FoundPaths paths = new FoundPaths(100);

            lengths.forEach(length -> paths.add(witness(Goal.Kind.INVARIANT, length, 1)));

            assertThat(keptLengths(paths)).as("%s", lengths).containsExactlyInAnyOrder(10, 30, 55);
        }
    }

    @Test
    void wideTracesMakeRoomForNarrowerOnes() {
        FoundPaths paths = new FoundPaths();

        List.of(5_000, 2_500, 1_500, 2_000).forEach(length -> paths.add(witness(Goal.Kind.INVARIANT, length, 1_000)));

        assertThat(keptLengths(paths)).containsExactly(1_500, 2_000);
    }

    @Test
    void exitsTakeNoRoomFromFindings() {
        FoundPaths paths = new FoundPaths(100);

        paths.add(witness(Goal.Kind.EXIT, 60, 1));
        paths.add(witness(Goal.Kind.INVARIANT, 70, 1));

        assertThat(keptLengths(paths)).containsExactly(60, 70);
    }

    private static Witness witness(Goal.Kind kind, int length, int width) {
        Move step = new Move.Fire(0, Collections.nCopies(width, 0));
        return new Witness(new Goal(kind, 0, length), 0, Collections.nCopies(length, step));
    }

    private static List<Integer> keptLengths(FoundPaths paths) {
        return paths.list().stream()
                .filter(witness -> !witness.traceLeftOut())
                .map(witness -> witness.moves().size())
                .toList();
    }
}
