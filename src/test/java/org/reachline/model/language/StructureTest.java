package org.reachline.model.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.reachline.model.Configuration;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.testing.Models;

class StructureTest {
    private static final String LIBRARY = """
            module Cell(n) { input event go input condition free output event done = work or go
              output condition busy = p output condition echo = free place p = 1 transition work : n * p -> p on go }
            module Bare { place other }
            configuration Base { instance a : Cell(1) instance b : Cell(1) connect a.done -> b.go invariant safe : a.p }
            initial Base
            """;

    /** Each line is a text in which ^ marks where the error must point, then part of the message. */
    static Stream<Arguments> faults() {
        return """
                module M { ^plaec p } | did you mean 'place'?
                module M { place ^on } | the reserved word 'on'
                module M { place p = ^2147483648 } | from 0 to 2147483647
                module M { place p^; } | need no separator
                module M { place p ^ | the end of the file
                import ^"lib.tnces | no closing
                module M { place p transition t : p -> ^p[1, 2] } | left of '->'
                module M { input event e transition t : -> on e or e ^and e } | cannot mix
                module M { place p transition t : -> when p ^> 1 } | 'p >= k'
                module M { place p invariant i : p + p ^} | a comparison
                module ^Cell { } | first stands at main.tnces:1:8
                configuration ^Base { } | repeated
                switch s : Base -> Base switch ^s : Base -> Base | repeated
                ^initial Base | repeated
                firing ^concurent | did you mean 'concurrent'?
                module M(p) { place ^p } | repeated
                module M { place p output condition o = p output condition ^o = p } | repeated
                module M { place p invariant i : p invariant ^i : p } | repeated
                module M { place p instance ^x : Bare } | both instances and places
                module ^M { instance x : N } module N { instance y : M } | contains itself: M -> N -> M
                module M { instance x : ^Cel(1) } | did you mean 'Cell'?
                module M { instance x : ^Cell } | takes 1 argument, not 0
                module M { place idle transition t : ^idel -> } | unknown place 'idel'; did you mean 'idle'?
                module M { place p transition t : ^0 * p -> } | at least 1
                module M(w) { place p transition t : -> ^w * p } module N { instance x : M(0) } | in instance 'x'
                module M(d) { place p transition t : p[^d, 2] -> } configuration C { instance x : M(3) } | [3, 2]
                module M { place p transition t : p + ^p -> } | twice
                module M { place p, q = ^p } | 'p' is a place
                module M { input condition c transition t : -> when ^c >= 1 } | only places can be compared
                module M { input event e transition t : -> when ^e } | an event input
                module M { input condition c transition t : -> on ^c } | a condition input
                module M { place p output event o = ^p } | a place
                module M { instance x : Cell(1) output event o = ^x.busy } | a condition
                module M(n) { invariant i : ^n } | a parameter
                module M { instance x : Cell(1) connect x.done -> ^x.free } | a condition
                module M { input event e, f connect e -> ^f } | instance.input
                module M { instance x : Cell(1) connect x.^go -> x.go } | has no output 'go'
                module M { input condition c instance x : Cell(1) connect c -> x.free connect x.busy -> ^x.free } | only one source
                module M { transition ^t : -> on t } configuration C { instance m : M } | m.t -> m.t
                configuration C { instance x : Cell(1) connect ^x.echo -> x.free } | defined through itself
                configuration C { instance x : Cell(^n) } | unknown parameter
                configuration C { instance x : Bare invariant i : x.^othr } | did you mean 'other'?
                configuration ^C extends D { } configuration D extends C { } | extends itself
                configuration C extends ^Bas { } | did you mean 'Base'?
                configuration C { remove ^a } | 'extends'
                configuration C extends Base { remove ^z } | unknown inherited instance
                configuration C extends Base { disconnect ^b.done -> a.go } | unknown inherited connection
                configuration C extends Base { remove a invariant i : ^a.p } | unknown instance
                switch s : Base -> Base when ^z.p | unknown instance
                configuration C extends Base { remove a } switch s : Base -> C keep ^a | 'C' has no such instance
                configuration C extends Base { instance a : Cell(2) } switch s : Base -> C keep ^a | differ
                constant k = 1 constant ^k = 2 | repeated
                constant ^k = j + 1 constant j = 2 * k | defined through itself: k -> j -> k
                constant speed = 1 constant k = ^sped | did you mean 'speed'?
                constant speed = 1 module M { place p = 1 + ^sped } | did you mean 'speed'?
                constant k = ^1 - 2 | comes to -1
                constant k = ^65536 * 32768 | comes to 2147483648
                constant k = ^65536 * 65536 * 65536 * 65536 | too large
                constant k = ^-1 | never negative
                module M(n) { place p transition t : ^n * 0 * p -> } configuration C { instance m : M(1) } | at least 1
                module M(n) { place p = ^n - 2 } configuration C { instance m : M(1) } | comes to -1
                module M { place p transition t : p ^- > p } | an arrow is '->'
                module M { place p invariant i : p >= 2 ^- 1 } | formulas only add
                allow ^never_fire | did you mean 'never_fires'?
                configuration C { remove invariant ^safe } | 'extends'
                configuration C extends Base { remove invariant ^save } | did you mean 'safe'?
                """.lines().map(line -> Arguments.of((Object[]) line.split(" \\| ")));
    }

    @ParameterizedTest
    @MethodSource("faults")
    void aFaultIsReportedWhereItStands(String marked, String cause) {
        assertThatThrownBy(() -> Models.parse(LIBRARY + marked.replace("^", "")))
                .isInstanceOf(ModelException.class)
                .hasMessageStartingWith("main.tnces:6:" + (marked.indexOf('^') + 1) + ": ")
                .hasMessageContaining(cause);
    }

    @Test
    void aReplacedInstanceMustHaveWhatIsInherited() {
        assertThatThrownBy(() -> Models.parse(LIBRARY + "configuration C extends Base { instance b : Bare }"))
                .hasMessageContaining("instance 'b' of module 'Bare' (main.tnces:6:41) has no input 'go'");
    }

    @Test
    void aModelNeedsAConfigurationToStartIn() {
        assertThatThrownBy(() -> Models.parse("")).hasMessage("main.tnces:1:1: the file is empty");
        assertThatThrownBy(() -> Models.parse("module M { }"))
                .hasMessage("main.tnces:1:1: the model has no configuration");
        assertThatThrownBy(() -> Models.parse("configuration A { } configuration B { }"))
                .hasMessageContaining("'initial A'");
    }

    @Test
    void removingAnInstanceDropsItsConnectionsAndInvariantsEvenIfItIsDeclaredAgain() {
        Configuration replaced = derived("instance a : Cell(2)");
        Configuration redeclared = derived("instance a : Cell(2) remove a");
        assertThat(replaced.invariants()).hasSize(1);
        assertThat(driversOfB(replaced)).hasSize(1);
        assertThat(redeclared.invariants()).isEmpty();
        assertThat(driversOfB(redeclared)).isEmpty();
    }

    @Test
    void disconnectComesBeforeNewConnectionsWhateverTheOrder() {
        assertThat(driversOfB(derived("disconnect a.done -> b.go"))).isEmpty();
        assertThat(driversOfB(derived("connect a.done -> b.go disconnect a.done -> b.go")))
                .hasSize(1);
    }

    @Test
    void theSameConditionConnectionTwiceIsOne() {
        assertThat(derived("connect a.busy -> b.free, b.free connect a.busy -> b.free")
                        .transitions())
                .hasSize(2);
    }

    private static Configuration derived(String members) {
        return Models.parse(LIBRARY + "configuration C extends Base { " + members + " }")
                .configurations()
                .getLast();
    }

    private static List<Integer> driversOfB(Configuration configuration) {
        return configuration.transitions().stream()
                .filter(each -> each.name().equals("b.work"))
                .findFirst()
                .orElseThrow()
                .triggers()
                .getFirst();
    }
}
