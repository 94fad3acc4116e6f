package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.PropertyResult;
import org.reachline.model.Claim;
import org.reachline.model.Model;
import org.reachline.model.Property;
import org.reachline.model.language.ModelReader;
import org.reachline.testing.Models;

/** Each name in a property means what it does where the property is judged, and one with two readings is refused. */
final class PropertyNamesTest {
    private static final String TWO_MODES = """
            configuration A { instance s : First }  configuration B { instance s : Second }
            initial A  switch change : A -> B
            """;
    private static final String STATION =
            "module %s { place ok = 1, bad  transition trip : ok[1, inf] -> bad  transition mend : bad[2, inf] -> ok  %s }\n";

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "AG (bad <= #)",
                "bad > # leads to ok within 1",
                "AG (bad > # implies ok)",
                "trip leads to bad <= # within 1"
            })
    void aLocalPropertyIsNotJudgedByTheFormulaOfItsNamesake(String form) throws IOException {
        assertThat(modes(
                                "property p : " + form.replace("#", "cap"),
                                "place cap = 3  property p : " + form.replace("#", "0"),
                                "constant cap = 0")
                        .failures())
                .containsExactly("s.p in A", "s.p in B");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            place alarm                           | output condition alarm = bad | AG (s.alarm <= 0)
            place alarm                           | output event alarm = trip    | AG not s.alarm
            place alarm                           | output event alarm = trip    | s.alarm leads to s.ok within 1
            output event alarm = mend             | output condition alarm = bad | s.alarm leads to s.ok within 1
            transition alarm : bad[2, inf] -> ok  | output condition alarm = bad | s.ok leads to s.alarm
            """)
    void aNameThatDoesNotFitInOneConfigurationIsRefused(String first, String second, String formula)
            throws IOException {
        assertThat(modes(first, second, "property p : " + formula)
                        .check()
                        .expect(2)
                        .out())
                .contains("'s.alarm'", "in B");
        assertThat(modes(first, second, "").query(formula).expect(2).err()).contains("'s.alarm'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"AG not s.alarm", "AG not \"s.alarm\"", "s.alarm leads to s.ok within 1"})
    void aPlaceAndAConditionOutputAreBothStates(String formula) throws IOException {
        assertThat(modes("place alarm", "output condition alarm = bad", "property p : " + formula)
                        .failures())
                .containsExactly("p");
    }

    @Test
    void aWaitCarriesOverFromAConstantToItsValue() throws IOException {
        ModelOnDisk line = ModelOnDisk.of(folder, """
                constant one = 1
                module Oven(time) { place idle = 1, busy  transition load : idle[1, inf] -> busy  transition unload : busy[time, inf] -> idle }
                configuration A { instance o : Oven(4)  property p : o.busy >= one leads to o.idle within 7 }
                configuration B { instance o : Oven(5)  property p : o.busy >= 1 leads to o.idle within 7 }
                initial A  switch change : A -> B keep o""");

        assertThat(line.failures()).containsExactly("p in A");
    }

    @ParameterizedTest
    @CsvSource({
        "property property in :, 1",
        "fair property in :, 1",
        "rare fair t property p :, 1",
        "property anytime :, 0"
    })
    void aWordAfterAnArrowStartsAMemberOnlyIfTheRestOfOneFollows(String words, int arcs) {
        Model model = Models.parse("module M { place a = 1, property, fair, rare  transition t : a -> " + words
                + " a }  configuration C { instance m : M }");

        assertThat(model.configurations().getFirst().transitions().getFirst().puts())
                .hasSize(arcs);
    }

    @Test
    void namesakesAreVacuousEachOnItsOwn() throws IOException {
        String vacuous = "place never  property p : never leads to ";

        assertThat(modes("property p : bad leads to ok", vacuous + "ok", "deny vacuous_property")
                        .result(1)
                        .propertyFailures())
                .extracting(
                        PropertyResult::configuration,
                        failure -> failure.location().line())
                .containsExactly(tuple("B", 2));
        assertThat(modes(vacuous + "bad", vacuous + "ok", "deny vacuous_property")
                        .failures())
                .containsExactly("vacuous_property s.p in A", "vacuous_property s.p in B");
        assertThat(modes(vacuous + "(ok)", vacuous + "ok", "deny vacuous_property")
                        .failures())
                .containsExactly("vacuous_property s.p");
    }

    @Test
    void aNameInParenthesesIsAState() throws IOException {
        String station = """
                output condition mend = bad  property step : mend leads to ok  property left : (mend) leads to ok
                property right : trip leads to (mend)""";

        assertThat(alone(station, "property top : (s.mend) leads to s.ok")
                        .result(0)
                        .properties())
                .extracting(PropertyResult::name, PropertyResult::value)
                .contains(
                        tuple("s.step", BigInteger.ZERO),
                        tuple("s.left", BigInteger.TWO),
                        tuple("s.right", BigInteger.ZERO),
                        tuple("top", BigInteger.TWO));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "place deadlock = 1  property p : AG not deadlock",
                "output condition deadlock = bad  property p : AG not deadlock",
                "output event deadlock = trip  property p : deadlock leads to ok within 1"
            })
    void aNameThatIsAlsoTheOperatorDeadlockNeedsQuotes(String members) throws IOException {
        assertThat(alone(members, "").check().expect(2).out()).contains("in double quotes");
        assertThat(alone(members.replaceAll("(: .*)deadlock", "$1\"deadlock\""), "")
                        .failures())
                .containsExactly("s.p in A");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"in", "live", "EX", "AG", "leads", "within", "after", "implies", "U", "property", "fair", "to"})
    void aPlaceMayHaveTheNameOfAnyWordOfAProperty(String name) {
        String text = """
                module M { place # = 1, out  transition go : #[1, inf] -> out
                  property a : # leads to out  property b : out leads to # within 2  property c : go leads to # after 1
                  property d : AG EF #  property e : E[EX # U out]  property f : AG # implies out  property g : AF #  fair go
                  property h : AF # leads to EF # within (2)  property i : EF #  property within : EF # }
                configuration C { instance m : M }""";

        assertThat(claims(text.replace("#", name))).isEqualTo(claims(text.replace("#", "home")));
    }

    @ParameterizedTest
    @ValueSource(ints = {0x0B, 0x0C, 0x85, 0x2028, 0x2029})
    void eachLineBreakEndsAComment(int lineBreak) throws IOException {
        assertThat(alone("", "# Never." + Character.toString(lineBreak) + "property p : AG s.ok")
                        .failures())
                .containsExactly("p");
    }

    @Test
    void theBoundsOfAnUnusedModuleAreChecked() throws IOException {
        assertThat(alone("", STATION.formatted("Unused", "property p : bad leads to ok within 2 - 5"))
                        .check()
                        .expect(2)
                        .out())
                .contains("comes to -3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"compose", "explore"})
    void bothMethodsLeaveOutTheSameLongTimes(String method) throws IOException {
        ModelOnDisk kiln = ModelOnDisk.of(folder, """
                constant long = 2147483647
                module Kiln { place a = 1, b, c  transition heat : a[long, inf] -> b  transition hold : b[long, inf] -> c
                  transition cool : c[long, inf] -> a
                  property one : heat leads to hold after 0  property two : heat leads to cool after 0  property three : heat leads to heat after 0 }
                configuration Line { instance kiln : Kiln }""");
        BigInteger one = BigInteger.valueOf(Integer.MAX_VALUE);

        assertThat(kiln.result(0, "--method", method).properties())
                .extracting(PropertyResult::value, PropertyResult::least)
                .endsWith(tuple(one, one), tuple(null, null), tuple(null, null));
    }

    private static List<Claim> claims(String text) {
        return ModelReader.parse(Models.sources(text)).properties().stream()
                .map(Property::claim)
                .toList();
    }

    private ModelOnDisk modes(String first, String second, String rest) throws IOException {
        return ModelOnDisk.of(
                folder, STATION.formatted("First", first) + STATION.formatted("Second", second) + TWO_MODES + rest);
    }

    private ModelOnDisk alone(String members, String rest) throws IOException {
        return ModelOnDisk.of(
                folder, STATION.formatted("First", members) + "configuration A { instance s : First }\n" + rest);
    }
}
