package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.PropertyResult;
import org.reachline.check.Result;
import org.reachline.model.language.text.Allowance;
import org.reachline.testing.Models;

/** What a user gets for a model's own properties, and for a net's formula file. */
final class OwnPropertiesTest {
    private static final String PROPERTIES = """
            property arrives : cyl.moving leads to cyl.extended within 5
            property arrives_soon : cyl.moving leads to cyl.extended within 4
            property wears : AF ctl.worn
            property pushes : live ctl.go
            property ends_slow : AG (deadlock implies in Slow)
            allow deadlock in Slow
            """;

    private static final String FORMULAS = """
            <property-set>
              <property><id>exclusive</id><formula><all-paths><globally><integer-le>
                <tokens-count><place>working</place></tokens-count><integer-constant>1</integer-constant>
              </integer-le></globally></all-paths></formula></property>
              <property><id>open</id><formula><all-paths><globally>
                <is-fireable><transition>enter</transition></is-fireable>
              </globally></all-paths></formula></property>
              <property><id>most</id><formula><place-bound><place>waiting</place><place>lock</place></place-bound></formula></property>
            </property-set>
            """;

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"--method=auto", "--method=compose", "--method=explore", "--no-reuse"})
    void everyMethodGivesTheVerdictsWithTracesThatReplay(String method) throws IOException {
        Path model = write("model.tnces", Models.PUSHER + PROPERTIES);

        assertThat(own(check(model, method, "--json", "--traces=" + folder.resolve("traces"))))
                .extracting(PropertyResult::name, PropertyResult::holds, PropertyResult::value)
                .containsExactly(
                        tuple("arrives", true, BigInteger.valueOf(5)),
                        tuple("arrives_soon", false, BigInteger.valueOf(5)),
                        tuple("wears", false, null),
                        tuple("pushes", false, null),
                        tuple("ends_slow", true, null));
        for (String name : List.of("arrives_soon", "wears", "pushes")) {
            CommandRun.of("replay", model, trace(name)).expect(0);
        }
    }

    @Test
    void replayRefusesATraceThatDoesNotShowTheFailure() throws IOException {
        Path model = write("model.tnces", Models.PUSHER + PROPERTIES);
        check(model, "--traces=" + folder.resolve("traces")).expect(1);
        String looping = Files.readString(trace("wears"));

        assertThat(looping).contains("\"loop\":0");
        assertThat(replay(model, looping.replace("\"loop\":0", "\"loop\":1"))).contains("the loop begins");
        assertThat(replay(model, looping.replace(",\"loop\":0", ""))).contains("does not show");
        assertThat(replay(model, looping.replace("wears", "ends_slow"))).contains("does not show");
        assertThat(replay(model, looping.replace("wears", "arrives_soon"))).contains("does not show");
        assertThat(replay(model, looping.replace("wears", "unknown"))).contains("no property named unknown");
    }

    @Test
    void aFailedPropertyIsComparedByItsName() throws IOException {
        Path old = write("old.tnces", Models.PUSHER + PROPERTIES);
        Path model = write(
                "model.tnces",
                Models.PUSHER.replace("Cylinder(5)", "Cylinder(4)")
                        + PROPERTIES.replace("property wears : AF ctl.worn", "property stays : AG in Fast"));

        assertThat(check(model, "--against=" + old, "--known-by-name", "--json").out())
                .contains("\"new\":[\"stays\"]", "\"known\":[\"pushes\"]")
                .contains("\"fixed\":[\"arrives_soon\"]", "\"unchecked\":[\"wears\"]");
    }

    @Test
    void aRevisionThatLoosensOrDropsAPropertyChecksLess() throws IOException {
        Path old = write("old.tnces", Models.PUSHER + PROPERTIES);
        String loosened = PROPERTIES
                .replace("within 4", "within 9")
                .replace("property pushes : live ctl.go", "")
                .replace("ends_slow", "renamed");

        assertThat(check(write("model.tnces", Models.PUSHER + loosened), "--against=" + old, "--json")
                        .results()
                        .getFirst()
                        .against()
                        .weakened())
                .containsExactly("property arrives_soon is changed", "property pushes is gone");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--method=compose", "--no-reuse"})
    void eachFormulaOfAFileIsAPropertyOfTheNet(String method) throws IOException {
        Path net = Path.of("examples/mutex.pnml");
        String formulas = "--formulas=" + write("formulas.xml", FORMULAS);

        assertThat(own(check(net, formulas, method, "--json", "--traces=" + folder.resolve("traces"))))
                .extracting(PropertyResult::name, PropertyResult::holds, PropertyResult::value)
                .containsExactly(
                        tuple("exclusive", true, null),
                        tuple("open", false, null),
                        tuple("most", true, BigInteger.valueOf(3)));
        CommandRun.of("replay", formulas, net, trace("open")).expect(0);
    }

    @Test
    void aFormulaThatCannotBeJudgedIsRefused() throws IOException {
        Path linear =
                write("ltl.xml", FORMULAS.replace("<is-fireable>", "<next>").replace("</is-fireable>", "</next>"));

        assertThat(check(Path.of("examples/mutex.pnml"), "--formulas=" + linear)
                        .expect(2)
                        .err())
                .contains("ltl.xml:6:", "not LTL");
        assertThat(check(Path.of("examples/pusher.tnces"), "--formulas=" + linear)
                        .expect(2)
                        .err())
                .contains("needs a PNML net");
    }

    @Test
    void aQueryCountsStatesAndLeadsToOne() throws IOException {
        Path model = write("model.tnces", Models.PUSHER + PROPERTIES);
        String answer = CommandRun.of(
                        "query", "--cluster=", "--data=" + folder, "--json", model, "in Slow and EF ctl.idle")
                .expect(0)
                .out();

        assertThat(answer).contains("\"states\":3,");
        CommandRun.of("replay", model, write("answer.json", answer)).expect(0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"live ctl", "ctl.waiting leads to ctl.holding", "ctl.waiting leads to ctl.holding within 1"})
    void aQueryJudgesAPropertyAsACheckDoes(String property) throws IOException {
        Path model = write("model.tnces", Models.PUSHER + PROPERTIES + "property asked : " + property);
        PropertyResult checked = own(check(model, "--json")).getLast();

        String answer = CommandRun.of("query", "--cluster=", "--data=" + folder, "--json", model, property)
                .expect(0)
                .out();

        assertThat(answer)
                .contains("\"holds\":" + checked.holds()
                        + (checked.value() == null ? "," : ",\"value\":" + checked.value()))
                .doesNotContain("\"states\"");
        CommandRun.of("replay", model, write("answer.json", answer)).expect(checked.holds() ? 2 : 0);
    }

    private CommandRun check(Path model, String... options) {
        return CommandRun.of(Stream.concat(
                        Stream.of("check", "--cluster=", "--threads=2", "--data=" + folder.resolve("data"), model),
                        Stream.of(options))
                .toArray());
    }

    private static List<PropertyResult> own(CommandRun run) {
        return ((Result.Complete) run.expect(1).results().getFirst())
                .properties().stream()
                        .filter(property -> Allowance.named(property.name()).isEmpty())
                        .toList();
    }

    private String replay(Path model, String trace) throws IOException {
        return CommandRun.of("replay", model, write("forged.json", trace))
                .expect(1)
                .out();
    }

    private Path trace(String property) throws IOException {
        try (Stream<Path> files = Files.list(folder.resolve("traces"))) {
            return files.filter(file -> file.toString().endsWith("-" + property + ".json"))
                    .findAny()
                    .orElseThrow();
        }
    }

    private Path write(String name, String text) throws IOException {
        return Files.writeString(folder.resolve(name), text);
    }
}
