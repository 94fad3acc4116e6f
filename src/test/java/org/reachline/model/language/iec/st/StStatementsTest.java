package org.reachline.model.language.iec.st;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Location;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.platform.concurrent.Interruption;

class StStatementsTest implements StNames {
    private static final Location START = new Location("x.fbt", 10, 1);

    private final Map<String, Variable> variables = new HashMap<>();

    StStatementsTest() {
        Map.of(
                        "N", "INT", "I", "INT", "U", "USINT", "W", "WORD", "B", "BOOL", "D", "TIME", "R", "REAL", "S",
                        "STRING", "P", "Point")
                .forEach((name, type) -> variables.put(
                        name, Variable.of(name, Cell.Kind.VARIABLE, DataType.named(type), List.of(), START)));
        for (String array : new String[] {"A", "C"}) {
            variables.put(
                    array,
                    Variable.of(
                            array, Cell.Kind.VARIABLE, DataType.named("INT"), List.of(new Cell.Range(1, 3)), START));
        }
        List<Cell.Range> square = List.of(new Cell.Range(0, 2), new Cell.Range(1, 2));
        variables.put("M", Variable.of("M", Cell.Kind.VARIABLE, DataType.named("INT"), square, START));
        variables.put(
                "F",
                Variable.of("F", Cell.Kind.VARIABLE, DataType.named("REAL"), List.of(new Cell.Range(1, 3)), START));
        variables.put(
                "LONG",
                Variable.of("LONG", Cell.Kind.VARIABLE, DataType.named("INT"), List.of(new Cell.Range(0, 999)), START));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            n := 2 + 3 * 4 - -1;                                                         | 15
            n := -7 / 2 * 10 + -7 MOD 2;                                                 | -31
            n := 32767; n := n + 1;                                                      | -32768
            u := 200; n := u + u;                                                        | 144
            u := 200; i := 200; n := u + i;                                              | 400
            u := 200; n := u + 1000;                                                     | 1200
            w := NOT WORD#16#00FF; n := WORD_TO_INT(SHR(w, 8) AND 2#1111_0000);          | 240
            w.3 := TRUE; w.%X0 := w.3; n := TO_INT(w);                                   | 9
            d := T#1m_2.5s + TIME#5ms * 2; n := TO_INT(TIME_IN_MS_TO_LINT(d / 10));          | 6251
            b := TRUE OR FALSE AND FALSE; n := SEL(b XOR 1 > 2, 5, 6);                   | 6
            w := ROL(WORD#16#8001, 2); n := TO_INT(ROR(w, 1)) + MUX(1, 10, 20, 30);      | 23
            n := TO_INT(TIME_IN_S_TO_LINT(T#2.5s) + TIME_IN_US_TO_LINT(T#1ms));          | 1002
            n := LIMIT(1, 9, 5) + MAX(1, 2, 3) + ABS(-4);                                | 12
            IF n > 0 THEN n := 1; ELSIF n = 0 THEN n := 2; ELSE n := 3; END_IF           | 2
            i := 4; CASE i OF 1, 2: n := 1; 3..5: n := 2; n := n + 1; ELSE n := 9; END_CASE; | 3
            FOR i := 5 TO 1 BY -2 DO n := n + i; END_FOR;                                | 9
            FOR i := 1 TO 9 DO IF i = 2 THEN CONTINUE; END_IF; IF i = 4 THEN EXIT; END_IF; n := n + i; END_FOR; | 4
            n := 4; FOR i := 1 TO n DO n := n - 1; END_FOR;                              | 0
            u := 1; FOR i := 1 TO 4 BY u DO u := 3; n := n + 1; END_FOR;                 | 4
            u := 2; n := u * -3;                                                         | -6
            u := 5; i := -7; n := MIN(u, i) / 7 + (u + i) / 2;                           | -2
            b := NOT 1; IF NOT 1 OR b OR NOT 1 THEN n := 1; END_IF; IF NOT 1 THEN n := 2; END_IF | 0
            w := 16#FF00; IF w = NOT 16#FF THEN n := TO_INT(WORD#7 AND NOT 1); END_IF    | 6
            f[3] := f[1] + 1.0; long[999] := 1; n := 1;                                  | 1
            r := p.x / r; m[2, 1] := p.part[9] / 2; s := INT_AS_STRING(n); n := TO_INT(TIME_IN_S_TO_DINT(T#3s)); | 3
            VAR_TEMP x, y : TOD; e : DATE; END_VAR d := x - y; d := SUB(e, e) * 2; x := y - d; n := 1; | 1
            p.x := u * -3; p.y := SHL(1, u); d := p.z * 1.5; i := LEN(s); d := d * r; n := 1; | 1
            i := 300; u := INT_TO_USINT(i); n := u + 1;                                  | 45
            FOR u := 250 TO 255 DO n := n + 1; END_FOR;                                  | 5
            FOR u := 3 TO 0 BY -1 DO n := n + 1; END_FOR;                                | 3
            w := 6; n := BOOL_TO_INT(WORD_TO_BOOL(w));                                   | 0
            i := 40; n := BOOL_TO_INT(i * 1000 > 35000);                                 | 1
            WHILE n < 5 DO n := n + 2; END_WHILE; RETURN; n := 0;                        | 6
            REPEAT n := n + 1; UNTIL TRUE END_REPEAT;                                    | 1
            a[1] := 1; a[3] := 7; c := a; a[3] := 0; n := c[1] + c[3] + a[3];            | 8
            ALGORITHM x VAR_TEMP t, v : INT := 3; END_VAR n := t + v; END_ALGORITHM      | 6
            (* n := 1; *) r := SQRT(1.5E3) * n; s := 'it$'s'; /* ; */ n := 4; // n := 5; | 4
            """)
    void anAlgorithmComputesWhatTheStandardSays(String text, long result) {
        CellStore store = run(text);

        assertThat(store.look(store.get(variables.get("N").cells().getFirst()))).isEqualTo(new StValue.Known(result));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            n := 1 / i;                  | DIVISION_BY_ZERO
            n := 1 MOD i;                | DIVISION_BY_ZERO
            a[i] := 1;                   | BAD_INDEX
            f[i] := 1.0;                 | BAD_INDEX
            r := f[4];                   | BAD_INDEX
            long[1000] := 1;             | BAD_INDEX
            r := f[1 / i];               | DIVISION_BY_ZERO
            m[0, i] := 1;                | BAD_INDEX
            n := m[2][3];                | BAD_INDEX
            b := i > 0 AND a[i] > 0;     | BAD_INDEX
            b := i = 0 OR 1 / i > 0;     | DIVISION_BY_ZERO
            n := SEL(b, 0, 1 MOD i);     | DIVISION_BY_ZERO
            n := p.count / i;            | DIVISION_BY_ZERO
            n := MUX(0, 0, a[i]);        | BAD_INDEX
            WHILE TRUE DO ; END_WHILE;   | ENDLESS_REACTION
            FOR u := 0 TO 0 BY 0 DO END_FOR | ENDLESS_REACTION
            b := DINT#-2147483648 / -1 > 0; | DIVISION_BY_ZERO
            """)
    void whatWouldFailInARuntimeIsAFault(String text, RuntimeFault.Kind kind) {
        assertThatThrownBy(() -> run(text))
                .isInstanceOfSatisfying(
                        RuntimeFault.class, fault -> assertThat(fault.kind).isEqualTo(kind));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            b := r > 1; IF b THEN END_IF | a branch depends on a value of type REAL
            n := 1 / REAL_TO_INT(r);     | a division depends on a value of type REAL
            IF T#1s / 3 > d THEN END_IF  | no whole number of milliseconds
            r := p.part[i];              | a computed index within P
            r := m[0, 1][i];             | a computed index within M
            n := 1 / STRING_AS_INT(s);   | a division depends on a value of type TEXT AS A NUMBER
            n := 1 / TRUNC(r);           | a division depends on a value of type TRUNCATED REAL
            n := mine(1);                | a call of MINE
            n := my::MAX(1, 2);          | a call of MY::MAX
            n := 1 / my::INT#2;          | a value of type MY::INT
            IF DT#2020-01-02-00:00:00 - DT#2020-01-01-00:00:00 > d THEN END_IF | a branch depends on a value of type DT
            n := raw_to_int(w);          | a call of RAW_TO_INT
            n := BCD_TO_INT(w);          | a call of BCD_TO_INT
            n := 1 / TIME_TO_INT(d);     | unit differs between runtimes
            IF TO_TIME(n) > d THEN END_IF | unit differs between runtimes
            timer(IN := b);              | a call of TIMER
            n := other;                  | the name OTHER is not declared
            n := w.%B1;                  | the partial access .%B1
            n := 16#G;                   | no valid literal
            IF b THEN n := 1;            | expected a name
            FOR i := 1 TO 5 DO i := 5; END_FOR | the counter I cannot be assigned
            FOR i := 1 TO 5 DO FOR i := 1 TO 2 DO END_FOR END_FOR | the counter I cannot be assigned
            FOR w := 1 TO 5 DO END_FOR   | the counter W is no integer
            EXIT;                        | EXIT is outside a loop
            d := 500;                    | expected a value of type TIME but found 500 of type INT
            u := 300;                    | expected a value of type USINT but found 300 of type UINT
            u := USINT#300;              | the type USINT does not hold 300
            n := r;                      | expected a value of type INT but found one of type REAL
            IF n THEN END_IF             | expected a value of type BOOL
            n := w + 1;                  | + does not take values of the types WORD and UINT
            n := n AND 1;                | AND does not take
            d := 2 * d;                  | * does not take
            n := -u;                     | USINT takes no sign
            b := INT_TO_BOOL(n);         | does not convert INT to BOOL
            b := n.3;                    | INT has no bit .3
            b := w.16;                   | WORD has no bit .16
            a := 5;                      | expected the name of an array
            a := n;                      | expected an array of INT
            n := a[w];                   | expected a value of type ANY_INT
            VAR_TEMP t, t : INT; END_VAR | T is declared twice
            IF SHL(w, 32) > 0 THEN END_IF | which FORTE leaves undefined
            u := TO_USINT(257); n := a[u]; | out of range for INT_TO_USINT
            u := TO_USINT(257); i := u; n := 1 / i; | out of range for INT_TO_USINT
            (* n := 1;                   | is never closed
            """)
    void whatIsNotSupportedIsRefusedByNameAndLine(String text, String cause) {
        assertThatThrownBy(() -> run("n := 0;\n(*\n*)" + text))
                .isInstanceOf(ModelException.class)
                .hasMessageStartingWith("x.fbt:12:")
                .hasMessageContaining(cause);
    }

    @Test
    void deepOrLongExpressionsAreRefusedBeforeTheStackOverflows() {
        for (String value :
                new String[] {"(".repeat(50_000), "NOT ".repeat(50_000), "1" + "+1".repeat(50_000), "a[".repeat(50_000)
                }) {
            assertThatThrownBy(() -> run("n := " + value)).hasMessageContaining("past the limit");
        }
    }

    @Test
    void theArgumentOfAbsIsWorkedOutOnce() {
        assertThat(run("n := " + "ABS(".repeat(60) + "i - 1" + ")".repeat(60) + ";").writes)
                .containsValue(StValue.ONE);
    }

    @Test
    void aLoopEndsOnceItsWorkIsNoLongerWanted() {
        assertThatThrownBy(() -> Interruption.call(() -> true, () -> run("WHILE TRUE DO c := a; END_WHILE;")))
                .isInstanceOf(CancellationException.class);
    }

    @Test
    void aLoopAroundAHugeBodyIsRefused() {
        assertThatThrownBy(() -> run("FOR i := 1 TO 19000 DO " + "c := a;".repeat(2_000) + " END_FOR;"))
                .isInstanceOf(ModelException.class)
                .hasMessageContaining("past the limit");
    }

    @Test
    void aCopyDoesNotLookAtItsValue() {
        assertThat(run("n := i; c := a; b := FALSE AND u > 0;").reads).isEmpty();
    }

    private CellStore run(String text) {
        CellStore store = new CellStore(cell -> cell.initial);
        StStatements.compile(new StLexer(text, START, true), this).accept(store);
        return store;
    }

    @Override
    public Optional<Variable> variable(String name) {
        return Optional.ofNullable(variables.get(name));
    }

    @Override
    public Optional<Variable> constant(String name) {
        return Optional.empty();
    }
}
