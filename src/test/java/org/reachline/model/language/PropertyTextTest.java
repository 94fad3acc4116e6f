package org.reachline.model.language;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Claim;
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
