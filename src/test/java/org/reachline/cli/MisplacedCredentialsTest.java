package org.reachline.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.check.Result;
import org.reachline.cli.exit.CommandFailures;
import org.reachline.cluster.ClusterFile;
import org.reachline.cluster.Token;
import org.reachline.platform.transport.Credentials;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.ReservedPorts;

/** Credentials are given where a path or a name belongs. */
@Timeout(300)
class MisplacedCredentialsTest {
    private final ClusterFile cluster = ClusterFile.create(List.of(new Peer("a", "127.0.0.1", 1, "")));

    /** As releases up to 0.6.0 made it, which is harder to recognise. */
    private final String secret = cluster.credentials().secret().replace(Credentials.SECRET_PREFIX, "");

    private final String key = cluster.credentials().privateKey();
    private final String token = Token.generate("ada", cluster.credentials()).text();
    private String text = "";

    @TempDir
    Path folder;

    @BeforeEach
    void write() throws IOException {
        cluster.write(folder.resolve("cluster.json"));
        text = Files.readString(folder.resolve("cluster.json"))
                .replace(cluster.credentials().secret(), secret);
        Files.writeString(folder.resolve("cluster.json"), text);
    }

    @Test
    void whatStandsInPlaceOfTheConnectionFileIsNotQuoted() throws IOException {
        Path model = Files.writeString(folder.resolve("m.tnces"), "configuration C { }");
        for (String value :
                List.of(text, secret, key, token, Base64.getEncoder().encodeToString(text.getBytes(UTF_8)))) {
            for (CommandRun run : List.of(
                    CommandRun.of("status", "--cluster", value),
                    CommandRun.of("catalog", "recover", "--cluster", value),
                    CommandRun.of("check", model, "--junit", folder.resolve("junit.xml"), "--cluster", value))) {
                assertThat(refusal(run)).doesNotContain(value.substring(20, 40));
            }
        }
    }

    @Test
    void norIsTheVariable() throws Exception {
        assertThat(refusal(CommandRun.launch(folder, "env", "REACHLINE_CLUSTER=" + text, Main.launcher(), "status")))
                .contains("REACHLINE_CLUSTER");
    }

    @Test
    void norAreCredentialsInAnyOtherArgument() {
        Splitter shell = Splitter.on(CharMatcher.whitespace()).omitEmptyStrings();
        for (CommandRun run : List.of(
                CommandRun.of(shell.splitToList("cluster down " + text).toArray()),
                CommandRun.of("status", "--token", token),
                CommandRun.of("check", "--threads", token),
                CommandRun.of("replay", text, token))) {
            assertThat(refusal(run)).contains("an argument holds");
        }
    }

    @Test
    void noErrorShowsACredentialWhateverSurroundsIt() {
        for (String value : List.of(text, text.replace("\"", ""), text.replace("\"", "\\\""), secret, key, token)) {
            for (String given : List.of(value, "./" + value, "https://x:" + value + "@host/cluster.json")) {
                refusal(CommandRun.of("status", "--cluster", given));
                refusal(CommandRun.of("check", "--threads", given));
                StringWriter err = new StringWriter();
                var _ = CommandFailures.report(new IllegalStateException(given), new PrintWriter(err));
                assertThat(err + CommandFailures.describe(new IOException(given)))
                        .doesNotContain(secret, key, token);
            }
        }
    }

    @Test
    void aTextWithoutItsQuotesIsNotTakenForModels() {
        for (String quote : List.of("", "\\\"")) {
            assertThat(refusal(CommandRun.of("check", "--data", folder, text.replace("\"", quote))))
                    .contains("an argument holds");
        }
    }

    @Test
    void aBareSecretInPlaceOfAModelIsNotQuoted() throws IOException {
        Path junit = folder.resolve("junit.xml");
        for (String given : List.of(secret, key, token, "./" + secret, '"' + secret + '"')) {
            refusal(CommandRun.of("check", "--data", folder.resolve("data"), "--junit", junit, given));
            assertThat(Files.readString(junit)).doesNotContain(secret, key, token);
            refusal(CommandRun.of("query", "--data", folder.resolve("data"), given, "true"));
            for (String command : List.of("check", "submit")) {
                refusal(CommandRun.of(command, "--json", "--cluster", folder.resolve("cluster.json"), given));
            }
        }
    }

    @Test
    void norIsOneInPlaceOfTheFormulasOrOfAModelToTime() throws Exception {
        Path net = Files.writeString(folder.resolve("n.pnml"), "<pnml/>");
        Path junit = folder.resolve("junit.xml");
        for (String given : List.of(secret, key, "./" + secret)) {
            refusal(CommandRun.of(
                    "check", "--data", folder.resolve("data"), "--junit", junit, net, "--formulas", given));
            assertThat(Files.readString(junit)).contains("n.pnml").doesNotContain(secret, key);
            for (String command : List.of("check", "submit")) {
                refusal(CommandRun.of(
                        command, "--json", "--cluster", folder.resolve("cluster.json"), net, "--formulas", given));
            }
            refusal(CommandRun.reachline(folder, "bench", "model", given, "--threads=1", "--memory=300m", "--no-peer"));
        }
    }

    @Test
    void norIsASecretThatWasChosenByHand() throws IOException {
        String chosen = "correct horse/battery staple";
        Path file = Files.writeString(folder.resolve("chosen.json"), text.replace(secret, chosen));
        for (String given : List.of(chosen, "./" + chosen, folder + "/" + chosen)) {
            for (CommandRun run : List.of(
                    CommandRun.of("status", "--cluster", given),
                    CommandRun.of("check", "--cluster", file, given),
                    CommandRun.of("submit", "--json", "--cluster", file, given))) {
                assertThat(refusal(run) + run.out()).doesNotContain("horse", "staple");
            }
        }
    }

    @Test
    void evenByACommandThatDoesNotKnowIt() {
        CommandRun run = CommandRun.of("check", "--data", folder.resolve("data"), "correct horse battery staple")
                .expect(2);

        assertThat(run.out() + run.err()).as("what a local check prints").doesNotContain("horse");
    }

    @Test
    void aLongArgumentThatIsOfNoUseIsNotRepeated() throws IOException {
        String chosen = "Tr0ub4dor&3/horse//";
        String data = "--data=" + folder.resolve("data");
        Path model = Files.writeString(folder.resolve("m.tnces"), "configuration C { }");
        for (CommandRun run : List.of(
                CommandRun.of(chosen),
                CommandRun.of("status", chosen),
                CommandRun.of("check", model, "--threads", chosen),
                CommandRun.of("check", model, "--time-limit=" + chosen),
                CommandRun.of("check", data, "--json", folder + "/" + chosen),
                CommandRun.of("check", data, model, "--against", chosen),
                CommandRun.of("query", data, chosen, "true"),
                CommandRun.of("export", data, chosen, "-o", folder.resolve("graph.aut")),
                CommandRun.of("replay", model, chosen))) {
            assertThat(refusal(run) + run.out()).contains("[hidden]").doesNotContain("Tr0ub4dor", "horse");
        }
    }

    @Test
    void evenAShortSecretIsHiddenFromACommandThatKnowsIt() throws IOException {
        Path file = Files.writeString(folder.resolve("chosen.json"), text.replace(secret, "hunter2"));
        Path model = Files.writeString(folder.resolve("m.tnces"), "configuration C { }");
        for (CommandRun run : List.of(
                CommandRun.of("status", "--cluster", file, "hunter2"),
                CommandRun.of("submit", "--cluster", file, model, "--method", "hunter2"),
                CommandRun.of("check", "--cluster", file, "hunter2"))) {
            assertThat(refusal(run) + run.out()).doesNotContain("hunter2");
        }
    }

    @Test
    void aGeneratedSecretIsRefusedEvenWhereAnyWordWouldDo() throws IOException {
        Path model = Files.writeString(folder.resolve("m.tnces"), "configuration C { }");
        Path named = folder.resolve(cluster.credentials().secret() + ".aut");

        assertThat(refusal(CommandRun.of("export", "--data", folder.resolve("data"), model, "-o", named)))
                .contains("an argument holds");
    }

    @Test
    void soIsAnyLongSecretByACommandThatKnowsIt() throws IOException {
        Path model = Files.writeString(folder.resolve("m.tnces"), "configuration C { }");
        for (String known : List.of(secret, "correct horse battery")) {
            Path file = Files.writeString(folder.resolve("known.json"), text.replace(secret, known));
            for (CommandRun run : List.of(
                    CommandRun.of("export", "--cluster", file, model, "-o", folder.resolve(known + ".aut")),
                    CommandRun.of("submit", "--cluster", file, model, "--set", known + "=1"),
                    CommandRun.of("check", "--cluster", file, model, "--against", model, "--accept", known))) {
                assertThat(refusal(run)).contains("an argument holds").doesNotContain(known);
            }
        }
    }

    @Test
    void aFileThatHoldsOnlyASecretIsNotQuoted() throws Exception {
        String data = "--data=" + folder.resolve("data");
        Path model = Files.writeString(folder.resolve("m.tnces"), "configuration C { }");
        Path importing = Files.writeString(folder.resolve("i.tnces"), "import \"held\"");
        for (String content :
                List.of("a" + secret, "1" + secret, token, key, "horsebattery staple", "\"horsebattery\"")) {
            Path held = Files.writeString(folder.resolve("held"), content + "\n");
            for (CommandRun run : List.of(
                    CommandRun.of("check", data, held),
                    CommandRun.of("check", data, "--json", importing),
                    CommandRun.of("check", data, model, "--against", held),
                    CommandRun.of("query", data, held, "true"),
                    CommandRun.of("replay", model, held),
                    CommandRun.of("status", "--cluster", held),
                    CommandRun.reachline(
                            folder,
                            "bench",
                            "model",
                            model,
                            "--answers",
                            held,
                            "--threads=1",
                            "--memory=300m",
                            "--no-peer"))) {
                assertThat(run.out() + run.err()).doesNotContain(content.substring(1, 11));
            }
        }
    }

    @Test
    void aSecretInPlaceOfAJobIsNotQuoted() throws Exception {
        Path file = folder.resolve("cluster/cluster.json");
        Path junit = folder.resolve("junit.xml");
        try {
            CommandRun.clusterUp(folder, 1, ReservedPorts.take(2)).expect(0);
            String own = ClusterFile.read(file).credentials().secret();
            for (String given : List.of(
                    secret,
                    own,
                    "./" + own,
                    own.replace(Credentials.SECRET_PREFIX, ""),
                    "correct horse battery",
                    key,
                    token)) {
                for (CommandRun run : List.of(
                        CommandRun.of("result", given, "--cluster", file, "--junit", junit),
                        CommandRun.of("result", given, "--cluster", file, "--json"),
                        CommandRun.of("result", given, "--cluster", file, "--wait"),
                        CommandRun.of("result", given, "--cluster", file, "--other-ending", 1),
                        CommandRun.of("cancel", given, "--cluster", file))) {
                    assertThat(refusal(run) + run.out()).doesNotContain(own.substring(20), "horse", "****");
                }
                assertThat(Files.readString(junit)).doesNotContain(own, secret, key, token);
            }
        } finally {
            CommandRun.reachline(folder, "cluster", "down", "--data", "cluster");
        }
    }

    @Test
    void aModelThatIsNamedByADigestKeepsItsName() throws IOException {
        Path invalid = Files.writeString(folder.resolve("0123abcd".repeat(8)), "configuration");
        String missing = invalid + ".tnces";

        assertThat(CommandRun.of("check", "--json", "--data", folder.resolve("data"), invalid, missing)
                        .expect(2)
                        .results())
                .extracting(Result::model)
                .containsExactly(invalid.toString(), missing);
    }

    @Test
    void aMissingFileIsStillNamed() {
        for (Path path : List.of(folder.resolve("missing.json"), folder.resolve("missing/cluster.json"))) {
            assertThat(refusal(CommandRun.of("status", "--cluster", path))).contains(path + ": no such file");
        }
        for (Path path : List.of(folder.resolve("night"), folder.resolve("a long and missing name.tnces"))) {
            assertThat(refusal(CommandRun.of("check", "--data", folder.resolve("data"), path)))
                    .contains(path.toString());
        }
    }

    private String refusal(CommandRun run) {
        assertThat(run.out() + run.err()).doesNotContain(secret, key, token);
        return run.expect(2).err();
    }
}
