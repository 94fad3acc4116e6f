package org.reachline.model.language.expansion;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Instance;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.language.ModelReader;
import org.reachline.testing.Models;

final class LoopsTest {
    private static final String CELL = "module M { place p = 1, q  transition t : p[1, 2] -> q } ";

    @Test
    void arraysAndLoopsMeanTheSameAsTheirElementsWrittenOut() {
        Texts.assertSameMeaning("""
                constant N = 2
                constant WAIT[k in 1..N] = 3 * k
                module Cell(d) { input event go  input condition ok  output event done = t  output condition idle = p
                  place p = 1, q  transition s : p -> q when ok on go  transition t : q[d, d + 1] -> p }
                module Hub { input condition idle[1..N]  input event done[1..N]  output event go[k in 1..N] = start[k]
                  output event some = any k in 1..N : start[k]
                  place turn[k in 1..N] = 2 - k
                  transition start[k in 1..N] : turn[k][1, inf] -> turn[k mod N + 1] when all j in 1..N : idle[j]
                  transition reset : sum k in 1..N : k * turn[k] -> turn[1] on all k in 1..N : done[k] }
                configuration C { instance hub : Hub
                  for k in 1..N { instance cell[k] : Cell(WAIT[k])
                    connect hub.go[k] -> cell[k].go  connect cell[k].idle -> hub.idle[k]  connect cell[k].done -> hub.done[k] }
                  invariant one : sum k in 1..N : cell[k].q <= 1
                  property ends[k in 1..N] : cell[k].q leads to cell[k].t within WAIT[k] + 1 }
                property some : EF any k in 1..N : cell[k].q
                """, """
                module Cell(d) { input event go  input condition ok  output event done = t  output condition idle = p
                  place p = 1, q  transition s : p -> q when ok on go  transition t : q[d, d + 1] -> p }
                module Hub { input condition idle1, idle2  input event done1, done2
                  output event go1 = start1  output event go2 = start2
                  place turn1 = 1, turn2
                  transition start1 : turn1[1, inf] -> turn2 when idle1 and idle2
                  transition start2 : turn2[1, inf] -> turn1 when idle1 and idle2
                  transition reset : turn1 + 2 * turn2 -> turn1 on done1 and done2 }
                configuration C { instance hub : Hub  instance a : Cell(3)  instance b : Cell(6)
                  connect hub.go1 -> a.go  connect a.idle -> hub.idle1  connect a.done -> hub.done1
                  connect hub.go2 -> b.go  connect b.idle -> hub.idle2  connect b.done -> hub.done2
                  invariant one : a.q + b.q <= 1
                  property ends1 : a.q leads to a.t within 4  property ends2 : b.q leads to b.t within 7 }
                property some : EF (a.q or b.q)
                """);
    }

    @Test
    void anElementIsNamedByItsIndicesHoweverTheyAreWritten() {
        Model model = Models.parse("""
                type Colour = White, Red
                type Rows = 1..2
                module M { place at[c in Colour, r in Rows where r != 2 or c == Red] = c + r
                  transition t : at[Red][1 + 1][3, 4] -> at[White][1] when at[Red, 1] }
                configuration C { instance m : M }
                """);
        assertThat(model.configurations().getFirst().places())
                .containsExactly(
                        new Place("m.at[White,1]", 1), new Place("m.at[Red,1]", 2), new Place("m.at[Red,2]", 3));
    }

    @Test
    void aModuleIsWrittenOutForEachSizeThatItIsGiven() {
        Model model = Models.parse("""
                module Row(n, d) { place slot[1..n]  if n > 2 { place spare = d } else { place none } }
                module Pair(m) { instance a : Row(m, 7)  instance b : Row(m + 1, 7) }
                configuration C { instance pair : Pair(2)  instance other : Row(2, 9) }
                """);
        Configuration net = model.configurations().getFirst();
        assertThat(net.instances()).map(Instance::module).containsExactly("Pair(m=2)", "Row(n=2)");
        assertThat(net.places()).hasSize(10).contains(new Place("pair.b.spare", 7), new Place("other.none", 0));
    }

    @Test
    void allOfNothingIsTrueAndAnyOfNothingIsFalse() {
        Model model = Models.parse("""
                module M { place p = 1
                  transition yes : p -> when all k in 1..0 : q[k]
                  transition no : p -> when any k in 1..0 : q[k]
                  invariant yes : all k in 1..0 : q[k]
                  invariant no : any k in 1..0 : q[k] }
                configuration C { instance m : M }
                """);
        Configuration net = model.configurations().getFirst();
        int[] marking = {1};
        assertThat(net.transitions())
                .map(transition -> transition.guard().stream().allMatch(test -> test.holds(marking)))
                .containsExactly(true, false);
        assertThat(net.invariants()).map(rule -> rule.formula().holds(marking)).containsExactly(true, false);
    }

    @Test
    void aNamedConditionStandsForItsFormulaInGuardsFormulasAndProperties() {
        Texts.assertSameMeaning("""
                module M { place p = 1, q, r  condition full = q >= 2  condition busy = p implies full
                  output condition busy = busy  transition t : p -> q when not busy  invariant i : busy or r }
                condition rests[k in 1..2] = not m[k].q and m[k].p
                condition still = all k in 1..2 : rests[k]
                configuration C { instance m[1..2] : M  invariant j : still }
                switch s : C -> C when rests[2]
                property a : AG EF still
                """, """
                module M { place p = 1, q, r  transition t : p -> q when p and q < 2  invariant i : (not p or q >= 2) or r }
                configuration C { instance a : M  instance b : M  invariant j : (not a.q and a.p) and (not b.q and b.p) }
                switch s : C -> C when not b.q and b.p
                property a : AG EF ((not a.q and a.p) and (not b.q and b.p))
                """);
    }

    @Test
    void aQueryMayUseIndicesLoopsAndNamedConditions() {
        String text = CELL + "constant N = 2  condition done = m[N].q  configuration C { instance m[1..N] : M }";
        Function<String, Claim> claim =
                query -> ModelReader.parse(Models.sources(text).withQuery(query))
                        .properties()
                        .getFirst()
                        .claim();
        assertThat(claim.apply("done and all k in 1..N - 1 : m[k].p")).isEqualTo(claim.apply("m[2].q and m[1].p"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for",
                "if",
                "else",
                "any",
                "sum",
                "where",
                "mod",
                "type",
                "mode",
                "unit",
                "set",
                "standard",
                "restarting",
                "unless",
                "ms",
                "allow"
            })
    void noNewWordIsReserved(String word) {
        String text = """
                constant X = 1
                module X { place X = 1, p  transition a : X -> X  transition b : p[X, 2] -> X
                  anytime transition c : -> X when X  transition d : X -> X
                  fair a  property e : X leads to X within X  property f : X implies EF X  property g : EF X }
                configuration X { instance X : X  property X : live X }
                switch X : X -> X when X.X keep X
                switch other : X -> X
                allow never_fires in X
                property X : AG in X
                """.replace("b : p[X, 2] -> X", "b : p[1, 2] -> X").replace("within X", "within 1");
        Texts.assertSameMeaning(text.replace("X", word), text.replace("X", "plain"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            configuration C { instance m[1..2] : M  for k in 1..2 { invariant i[k] : m[k + 1].p } } | main.tnces:2:74: unknown instance 'm[3]'; did you mean 'm[1]'? (for k = 2)
            configuration C { for k in 1..2 { instance m : M } }               | 'm' is repeated; it first stands at main.tnces:2:44 (for k = 2)
            module N { place p[0..1]  transition t[k in 0..1] : p[k][k, 0] -> } | the interval [1, 0] ends before it starts (for k = 1)
            module N { for i in 0..1, j in 0..1 { place p[i - j + 2 * i] } }    | comes to -1, but must be from 0 to 2147483647 (for i = 0, j = 1)
            module N { place p[1..Q] }                                         | unknown loop variable or constant 'Q'
            module N { for k in Q { } }                                        | 'Q' is no type or mode
            module N { transition t : -> on any k in 1..0 : e[k] }             | no event is left after 'on'
            module N { place p = 1 mod 0 }                                     | after 'mod' must be at least 1
            module N { place p  condition p = 1 == 1 }                         | 'p' is repeated
            module N { place p  condition c = p + p > 1  transition t : -> when c } | condition 'c' does not fit a guard
            condition a = b  condition b = not a                               | is defined through itself
            constant A[1..A[1]] = 1                                            | is defined through itself
            type T = a, b  type V = b, a  module N { place p[0..a] }           | different positions of several types
            type T = a  constant a = 1                                         | 'a' is repeated
            for k in 1..2 { constant A[k] = 1 }                                | 'constant' cannot stand inside 'for' or 'if'
            module N(n) { place p[1..n] }  configuration C { instance x : N }  | module 'N' takes 1 argument, not 0
            configuration C { instance x : OnDelay(3) }                        | write 'import standard'
            """)
    void aMistakeIsNamedWithItsLineAndIndex(String text, String message) {
        Texts.assertRefused(CELL + "\n" + text, message);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "module N { place p[0..2147483647] }",
                "module N { for i in 1..3000, j in 1..3000 { } }",
                "module N { for i in 1..3000 { for j in 1..3000 where j < 0 { } } }",
                "module N { place p  invariant i : all a in 1..200 : all b in 1..200 : all c in 1..200 : p }",
                "module N(n) { if n > 0 { instance x : N(n + 1) } }  configuration C { instance x : N(1) }",
                "condition c[0] = m.p  condition c[k in 1..40] = c[k - 1] and c[k - 1]",
                "mode A = a[1..2000]  configuration C[A] { }  switch s : any A -> any A"
            })
    void whatIsWrittenOutCountsAgainstALimit(String text) {
        Texts.assertRefused(text, "past the limit of 4,000,000 words and signs");
    }

    @Test
    void aLongTestOrRangeIsChargedEachTimeThatItIsWorkedOut() {
        String zero = "0" + " + 0".repeat(50_000);
        for (String text : List.of(
                "condition c[k in 1..100000 where k < " + zero + "] = p",
                "type T = 1.." + zero + "  module N { for k in 1..100000 { place p[T] } }",
                "module N { for i in 1..100000, j in 1.." + zero + ", k in 1..1 { } }")) {
            Texts.assertRefused(text, "words and signs");
        }
    }

    @Test
    void deepNestingIsRefusedAndNeedsNoStack() {
        for (String text : List.of(
                "module N { " + "for k in 1..1 { ".repeat(50_000),
                "module N { place p = " + "a[".repeat(50_000),
                "if " + "(".repeat(50_000),
                "if " + "not ".repeat(50_000),
                "property p : " + "all k in 1..1 : ".repeat(50_000),
                "condition c[0] = m.p  condition c[k in 1..500] = not c[k - 1]",
                "constant c[0] = 1  constant c[k in 1..500] = c[k - 1]  module N { place p[1..c[500]] }")) {
            Texts.assertRefused(text, "levels of nesting");
        }
    }
}
