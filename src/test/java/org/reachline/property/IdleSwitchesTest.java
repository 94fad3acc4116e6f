package org.reachline.property;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.testing.Models;

/** Without a bound on the rows of switches, a {@code leads to} takes a backward search for each of its steps. */
class IdleSwitchesTest {
    @Test
    void aFewCellsThatRestartOneByOneHaveABound() {
        assertThat(longestRow(3)).hasValue(7);
    }

    @Test
    void manyCellsThatRestartOneByOneHaveABound() {
        assertThat(longestRow(9)).as("the bound for nine cells").hasValue(9);
        assertThat(longestRow(90)).hasValue(90);
    }

    private static OptionalInt longestRow(int cells) {
        String instances = IntStream.range(0, cells)
                .mapToObj("instance c%d : Cell"::formatted)
                .collect(joining(" "));
        String restarts = IntStream.range(0, cells)
                .mapToObj(cell -> IntStream.range(0, cells)
                        .filter(other -> other != cell)
                        .mapToObj(other -> "c" + other)
                        .collect(joining(", ", "switch restart" + cell + " : A -> A keep ", "\n")))
                .collect(joining());
        return IdleSwitches.longestRow(
                Models.parse("module Cell { place a = 1, b  transition t : a[1, inf] -> b } configuration A { %s } %s"
                        .formatted(instances, restarts)));
    }
}
