package org.reachline.model.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Claim;
import org.reachline.model.Property;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.testing.Models;

final class PropertyTextTest {
    @ParameterizedTest
    @CsvSource({
        "AG ctl.idle and cyl.moving, (AG ctl.idle) and cyl.moving",
        "ctl.idle or ctl.worn and deadlock, ctl.idle or (ctl.worn and deadlock)",
        "ctl.idle implies EX ctl.worn implies deadlock, ctl.idle implies ((EX ctl.worn) implies deadlock)",
        "EF ctl.idle + ctl.worn > 0, EF (ctl.idle + ctl.worn > 0)",
        "ctl.idle or in Slow leads to deadlock within 2 * (N + 1), (ctl.idle or in Slow) leads to deadlock within 8"
    })
    void operatorsBindAsDocumented(String plain, String bracketed) {
        assertThat(claim(plain)).isEqualTo(claim(bracketed));
    }

    @Test
    void noWordOfAPropertyIsReserved() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module M { place leads = 1, U  transition within : leads -> U }
                configuration in { instance live : M  instance AG : M  instance deadlock : M  instance E : M }
                property property : AG AG.leads and deadlock.U and not deadlock and E[E.leads U E.U]
                property leads : live.leads leads to in in
                property live : live live.within
                """));

        assertThat(parsed.properties())
                .extracting(property -> property.claim().getClass().getSimpleName())
                .containsExactly("Holds", "LeadsTo", "Holds");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            AG ctl.idel                                | no configuration has the place 'ctl.idel'; did you mean 'ctl.idle'?
            EF in Slo                                  | unknown configuration 'Slo'
            live ctl.idle                              | no configuration has the transition or instance 'ctl.idle'
            ctl.idle leads to ctl.worn within M        | unknown constant 'M'
            ctl.idle leads ctl.worn                    | expected 'to'
            AG live ctl                                | expected the end of the property but found 'ctl'; formulas have
            AG (ctl.idle leads to ctl.worn)            | are whole properties
            E[ctl.idle ctl.worn]                       | expected 'U'
            ctl.go leads to ctl.reachd                 | no configuration has the place, transition or output 'ctl.reachd'; did you mean 'ctl.reached'?
            ctl.go or ctl.worn leads to ctl.idle       | 'ctl.go' is a step, which only fits alone on a side of 'leads to'
            ctl.idle leads to ctl.go after 2           | 'after' counts from a step
            ctl.go leads to ctl.go within 3 after 2    | 'after' must come before 'within'
            live ctl  fair ctl.idle                    | no configuration has the transition 'ctl.idle'
            live ctl  rare ctl                         | no configuration has the transition 'ctl'
            live ctl  allow ctl.p                      | say where the property is waived
            live ctl  allow p in Fast                  | unknown built-in property or kind of warning 'p'
            live ctl  module M { place a  property q : AG b }                      | unknown place 'b'
            live ctl  module M { place a  property q : live a }                    | 'M' has no transition or instance 'a'
            live ctl  module M { place a  property q : a leads to b }              | 'M' has no place, transition or output 'b'
            live ctl  module M { place a  property q : a leads to a after 1 }      | 'after' counts from a step
            live ctl  module M { place a  property q : a leads to a within n }     | unknown parameter or constant 'n'
            live ctl  module M { place a  property q : EF in Fast }                | cannot have 'in'
            live ctl  module M { place a  property q : a  property q : a }         | 'q'
            live ctl  module M { instance c : Pusher  fair c.idle }                | 'Pusher' has no transition 'idle'
            live ctl  configuration C extends Fast { remove property q }           | unknown inherited property 'q'
            live ctl  configuration C extends Fast { fair ctl.go }                 | but found 'fair'
            AG ctl.idle  property p : EF ctl.idle      | 'p'
            AG ctl.idle  property deadlock : ctl.idle  | built-in finding
            """)
    void aMistakeIsNamedWithItsPlace(String text, String message) {
        assertThatThrownBy(() -> claim(text))
                .isInstanceOf(ModelException.class)
                .hasMessageStartingWith("main.tnces:2:")
                .hasMessageContaining(message);
    }

    @Test
    void aWordThatStartsAMemberIsStillAPlaceAfterAnArrow() {
        ParsedModel parsed = ModelReader.parse(Models.sources("""
                module M { place fair = 1, property, after  transition rare : fair -> property
                  anytime transition back : property -> fair  transition sink : after ->
                  fair rare  transition drain : after ->
                  property after : rare leads to after after 1 }
                configuration C { instance property : M }  configuration D extends C { remove property }  initial C
                """));

        assertThat(parsed.model().configurations().getFirst().transitions())
                .extracting(transition -> transition.puts().size())
                .containsExactly(1, 1, 0, 0);
        assertThat(parsed.properties())
                .extracting(Property::title)
                .containsExactly("fair_path_exists", "property.after in C");
    }

    @Test
    void nestingIsLimited() {
        assertThatThrownBy(() -> claim("AG ".repeat(100_000) + "ctl.idle")).isInstanceOf(ModelException.class);
    }

    private static Claim claim(String text) {
        return ModelReader.parse(Models.sources("constant N = 3\nproperty p : " + text + "\n" + Models.PUSHER))
                .properties()
                .getFirst()
                .claim();
    }
}
