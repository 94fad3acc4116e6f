package org.reachline.model.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Claim;
import org.reachline.model.Formula;
import org.reachline.model.Model;
import org.reachline.model.State;
import org.reachline.model.StateFormula;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.task.Task;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;
import org.reachline.testing.PlainExplorer;

/** What {@code and}, {@code or}, {@code not} and {@code implies} mean in guards, outputs and formulas. */
final class ConditionsTest {
    /** Its places are a, b and c. The truth tables below go through their markings 000, 001, 010 and so on. */
    private static final String LINE = """
            module Sensors { place a, b, c  output condition x = %s  output condition a = c  output event e = t
              transition t : -> when %s }
            module Reader { input condition x, open  transition t : -> when %s }
            configuration Line { instance s : Sensors  instance r : Reader  connect s.x -> r.x  invariant i : %s }
            %s
            """;

    @ParameterizedTest
    @CsvSource({
        "a or b, 00111111",
        "a or b and c, 00011111",
        "(a or b) and c, 00010101",
        "not a and b or c, 01110101",
        "not (a or b and not c), 11010000",
        "not not a, 00001111",
        "not a >= 1 or (b < (1)), 11111100"
    })
    void aGuardAndAnOutputHaveTheUsualTruthTable(String condition, String table) {
        String opposite = table.replace('0', 'x').replace('1', '0').replace('x', '1');

        assertThat(firing(line("a", condition, "open", "s.a", ""))).isEqualTo(table);
        assertThat(firing(line(condition, "a < 0", "x or open", "s.a", ""))).isEqualTo(table);
        assertThat(firing(line(condition, "a < 0", "not (x and not open)", "s.a", "")))
                .isEqualTo(opposite);
        assertThat(holding(invariant(line(condition, "a", "x", "s.x", "")))).isEqualTo(table);
    }

    @ParameterizedTest
    @CsvSource({
        "s.a implies s.b, 11110011",
        "s.a implies s.b implies s.c, 11111101",
        "s.a or s.b implies s.c, 11010101",
        "(s.a implies s.b) and s.c, 01010001",
        "s.a, 00001111"
    })
    void impliesBindsLastAndAPlaceHidesAnOutput(String formula, String table) {
        Model model = line("a", "a", "x", formula, "switch go : Line -> Line when " + formula + " keep all");

        assertThat(holding(invariant(model))).isEqualTo(table);
        assertThat(holding(model.switches().getFirst().guard())).isEqualTo(table);
    }

    @Test
    void aPropertyReadsAnOutputWhichIsFalseWhereItIsAbsent() {
        ParsedModel parsed = ModelReader.parse(Models.sources(
                LINE.formatted("not a or b", "a", "x", "s.a", "configuration Off { } initial Line property p : s.x")));
        StateFormula.Marking atom = (StateFormula.Marking)
                ((Claim.Holds) parsed.properties().getFirst().claim()).formula();

        assertThat(atom.formulas()).map(ConditionsTest::holding).containsExactly("11110011", "00000000");
    }

    @Test
    void aTransitionStaysOneTransitionWhenSeveralAlternativesHold() {
        Model model = Models.parse("""
                module M { place a = 1, b = 1, stock = 2  transition take : stock -> when a or b }
                configuration C { instance m : M }
                firing concurrent
                """);

        assertThat(PlainExplorer.explore(model).shares().getFirst().edges()).isEqualTo(BigInteger.TWO);
    }

    @Test
    void theKeyOfATaskIgnoresOnlyTheOrderOfOperands() {
        byte[] key = key("a or b and not c");

        assertThat(key("(not c and b) or a")).isEqualTo(key);
        assertThat(key("(a or b) and not c")).isNotEqualTo(key);
        assertThat(key("a or b or not c")).isNotEqualTo(key);
        assertThat(key("a or b and c")).isNotEqualTo(key);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            a implies b | s.a          |                         | 2:28: a test cannot have 'implies'
            a or        | s.a          |                         | 2:31: expected a name
            (a or b     | s.a          |                         | 2:34: expected ')'
            a or d      | s.a          |                         | 2:31: unknown place or condition input 'd'
            a + b >= 1  | s.a          |                         | 2:28: a test is written
            a           | s.x + s.a > 1|                         | only places can be added and compared, and 'x' is a
            a           | s.e          |                         | 'e' is an event output
            a           | s.a          | property p : s.x >= 1   | 5:14: only places can be added and compared
            """)
    void badInputIsRefusedWithItsCause(String guard, String formula, String rest, String message) {
        assertThatThrownBy(() -> line("a", guard, "x", formula, rest == null ? "" : rest))
                .isInstanceOf(ModelException.class)
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource({"i or i, 40, elements", "not (i and p), 200, levels of nesting"})
    void aChainOfOutputsThatGrowsPastALimitIsRefused(String value, int links, String limit) {
        String chain = IntStream.range(1, links)
                .mapToObj(link -> "instance m%d : M  connect m%d.o -> m%1$d.i\n".formatted(link, link - 1))
                .collect(Collectors.joining());

        assertThatThrownBy(() -> Models.parse("module M { input condition i  place p  output condition o = " + value
                        + " } configuration C { instance m0 : M\n" + chain + "}"))
                .isInstanceOf(ModelException.class)
                .hasMessageContaining(limit);
    }

    private static Model line(String output, String ownGuard, String readersGuard, String invariant, String rest) {
        return Models.parse(LINE.formatted(output, ownGuard, readersGuard, invariant, rest));
    }

    private static byte[] key(String guard) {
        return CanonicalTask.of(Task.of(line("a", guard, "x", "s.a", ""))).bytes();
    }

    private static Formula invariant(Model model) {
        return model.configurations().getFirst().invariants().getFirst().formula();
    }

    private static String firing(Model model) {
        Interpreter interpreter = new Interpreter(model);
        return IntStream.range(0, 8)
                .mapToObj(bits -> ""
                        + interpreter
                                .edges(new State(0, marking(bits), new long[3]))
                                .size())
                .collect(Collectors.joining());
    }

    private static String holding(Formula formula) {
        return IntStream.range(0, 8)
                .mapToObj(bits -> formula.holds(marking(bits)) ? "1" : "0")
                .collect(Collectors.joining());
    }

    private static int[] marking(int bits) {
        return new int[] {bits >> 2, bits >> 1 & 1, bits & 1};
    }
}
