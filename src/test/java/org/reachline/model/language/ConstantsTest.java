package org.reachline.model.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.reachline.model.Model;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Task;
import org.reachline.testing.Models;

final class ConstantsTest {
    private static byte[] meaning(String text) {
        return CanonicalTask.of(Task.of(Models.parse(text))).bytes();
    }

    @Test
    void aModelWithConstantsAndArithmeticMeansTheSameAsWithTheirValues() {
        assertThat(meaning("""
                constant cycle = 2 * (second - 3) + 1
                constant second = 10
                constant size = 99
                module M(size) {
                  place p = size + 1, q = 1 - 2 + 3, r
                  output condition room = q < size * 2
                  transition t : 2 * size * p[cycle - size - 1, cycle + size * 2] + q -> (size + 1) * q + r when r < second - 1
                  invariant i : q <= second + size
                }
                configuration C { instance m : M(second - 7)  invariant j : m.p < size }
                """)).isEqualTo(meaning("""
                module M {
                  place p = 4, q = 2, r
                  transition t : 6 * p[11, 21] + q -> 4 * q + r when r < 9
                  invariant i : q <= 13
                }
                configuration C { instance m : M  invariant j : m.p < 99 }
                """));
    }

    @Test
    void theNewWordsAreNotReservedAndAPlaceHidesAConstantInAFormula() {
        String text = """
                %s
                module M { place %2$s = 1, %3$s  transition t : %2$s -> %3$s  invariant i : %3$s <= 0 }
                configuration C { instance m : M }
                """;
        assertThat(meaning(text.formatted("constant allow = 7 allow never_fires", "constant", "allow")))
                .isEqualTo(meaning(text.formatted("", "a", "b")));
    }

    @Test
    void longChainsOfConstantsAndTermsNeedNoStack() {
        String chain = IntStream.range(0, 50_000)
                .mapToObj(index -> "constant c" + index + " = c" + (index + 1) + " + 1\n")
                .collect(Collectors.joining());
        Model model = Models.parse(chain + "constant c50000 = 0" + " + 1".repeat(50_000)
                + " module M { place p = c0 } configuration C { instance m : M }");
        assertThat(model.configurations().getFirst().places().getFirst().tokens())
                .isEqualTo(100_000);
        assertThatThrownBy(() -> Models.parse("constant c = " + "(".repeat(50_000)))
                .hasMessageContaining("levels of nesting");
    }
}
