package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.reachline.check.Counterexample;
import org.reachline.check.Findings;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.Undecided;
import org.reachline.cluster.Submission;
import org.reachline.cluster.Token;
import org.reachline.cluster.export.GraphService;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.decide.Decider;
import org.reachline.decide.Question;
import org.reachline.decide.Ruling;
import org.reachline.model.Location;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.model.task.VerdictsSoFar;
import org.reachline.platform.store.Store;
import org.reachline.platform.transport.Credentials;
import org.reachline.testing.Comparisons;
import org.reachline.testing.Models;

/** The page shows nothing as fine that is not, and leads on from each trouble. Each test has a server of its own. */
class HonestPageTest {
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final String PRESS = """
            constant stroke = 3
            module Press { place up = 1, down  transition go : up[1, inf] -> down  transition back : down[stroke, inf] -> up }
            configuration Cell { instance press : Press  property reply : press.go leads to press.back within 40 }
            """;

    private static ChromeDriver browser;

    private final FakeJobs jobs = new FakeJobs();
    private ApiServer server;

    @TempDir
    Path store;

    @BeforeAll
    static void startBrowser() {
        browser = Chromium.start();
        Chromium.resize(browser, 1280);
    }

    @AfterAll
    static void stopBrowser() {
        if (browser != null) {
            browser.quit();
        }
    }

    @BeforeEach
    void startServer() throws IOException {
        server = new ApiServer(
                jobs,
                GraphService.NONE,
                CREDENTIALS,
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                true);
    }

    @AfterEach
    void stopServer() {
        server.close();
    }

    @Test
    void constantsThatWereSetStandBesideTheModelsNameEverywhere() {
        add("job", Models.sources(PRESS.replace("= 3", "= 50")).withConstants(Map.of("stroke", 5)));

        open("");
        assertThat(find(".matrix tbody th").getText()).contains("job.tnces", "--set stroke=5");
        assertThat(browser.getTitle()).startsWith("Night");

        find(".matrix .name").click();
        assertThat(find("h1 + .options").getText()).isEqualTo("--set stroke=5");
        assertThat(browser.getTitle()).startsWith("job.tnces --set stroke=5");
    }

    @Test
    void aJobThatCheckedOnlyAPartHasNoTickAndSaysWhatItLeftOut() {
        Sources pusher = Models.sources(Models.PUSHER);
        add("job", pusher.asking(pusher.asked().confinedTo(List.of("held_out in Slow"))));

        open("");
        assertThat(find(".matrix tbody .badge").getText()).isEqualTo("only a part checked");
        assertThat(find(".matrix .mark").getText()).isEqualTo("½");
        assertThat(find(".tiles").getText()).containsPattern("0\\s+ok\\s+1\\s+ok in a part");

        find(".matrix .mark").click();
        assertThat(find("#partial").getText()).startsWith("Only a part of this model was checked");
        assertThat(find(".configurations .badge").getText()).isEqualTo("ok in what --only selects");
        assertThat(find("body").getText())
                .contains("Configurations left out\nFast", "Requirements left out", "\ndeadlock")
                .doesNotContain("planned end", "Nothing was found");
    }

    @Test
    void timesAreShownInTheModelsUnit() {
        add("job", Models.sources("""
                unit 10ms
                module Press { place up = 1, down  transition go : up[300ms, inf] -> down  transition back : down[1.2s, inf] -> up }
                mode Air = Full
                configuration Cell[Air] { instance press[1] : Press
                  property quick : press[1].go leads to press[1].back within 1s
                  property cycle : press[1].go leads to press[1].go after 0 }
                """));

        open("");
        find(".matrix .name").click();
        assertThat(find("#ending").getText()).contains("the limit is 1000ms");
        assertThat(find("body").getText())
                .contains(
                        "value 1,500ms, least 1,500ms", "(value 1,200ms)", "t = 300ms", "time 1,500ms, in Cell[Full]");
    }

    @Test
    void noConfigurationHasATickIfAPropertyOfTheWholeModelFails() {
        add("job", Sources.collect(Path.of("examples/cell/cycle.tnces")));

        open("");
        assertThat(find(".matrix .mark").getText()).isEqualTo("M");

        find(".matrix .mark").click();
        assertThat(find(".configurations .badge").getText()).isEqualTo("the model as a whole fails cycle_time");
        find("#remark a").click();
        assertThat(find("#ending").getText()).contains("cycle_time");
    }

    @Test
    void aDecidedModelShowsItsBoundsAndNoTickWhereAnInvariantIsOpen() {
        Sources sources =
                Models.sources(PRESS.replace("within 40", "within 40  invariant one : press.up + press.down == 1"));
        Decider bound = (board, _) -> board.open().stream()
                .filter(question -> !(question instanceof Question.InvariantHolds))
                .forEach(question -> board.pass(question, new Ruling.Passed("by hand", 7L, null)));
        CheckOptions tight = new CheckOptions(false, CheckOptions.Method.AUTO, 0, 1, false, 5_000);
        jobs.submissions.put("job", new Submission("job", "ada", "job.tnces", sources, tight));
        try (LocalChecker checker = new LocalChecker(store, Store.NONE, 1, 1 << 28, List.of(bound))) {
            jobs.results.put(
                    "job",
                    checker.check("job.tnces", () -> ModelReader.parse(sources), tight)
                            .result()
                            .join());
        }
        open("");

        assertThat(find(".matrix .mark").getText()).isEqualTo("?");
        assertThat(find(".matrix tbody .badge").getText()).isEqualTo("undecided");
        open("jobs/job");
        assertThat(find(".properties.open").getText()).contains("Cell.one");
        assertThat(find(".properties:not(.open)").getText()).contains("at most 7", "decided by: by hand");
    }

    @Test
    void aRevokedTokenGetsAdviceAndAWayToSignInAgain() {
        Token token = Token.generate("ada", CREDENTIALS);
        jobs.addToken("ada", token.digestUnder(CREDENTIALS), Token.DEFAULT_LIFETIME)
                .join();
        open(token.text(), "nodes");
        find(".nodes");

        jobs.revokeTokens("ada", "").join();

        assertThat(find("#missing").getText()).contains("revoked", "Sign in again", "operator makes tokens");
        find("#sign-in");
    }

    @Test
    void aRevisionThatFailsWithoutAnOldModelIsListedAndNotPale() {
        add("job", Models.sources(Models.PUSHER));
        add("other", Models.sources(PRESS).withAgainst(Models.sources(PRESS)));

        open("");

        assertThat(find(".failing").getText())
                .contains("job.tnces", "deadlock in Slow")
                .doesNotContain("other");
        assertThat(find(".tile.deadlock").getText()).isEqualTo("1\nwith findings, not compared");
    }

    @Test
    void aGrownValueIsNamedBesideANewWarningAndItsRowHasTheOldValue() {
        String revised =
                PRESS.replace("= 3", "= 30").replace("-> up }", "-> up  place spare  transition idle : spare -> up }");
        add("job", Models.sources(revised).withAgainst(Models.sources(PRESS)));

        open("");
        assertThat(find(".doubts").getText()).contains("reply in Cell, from 3 to 30", "press.idle never fires");

        open("jobs/job");
        assertThat(find(".properties tr:has(.violated)").getText()).contains("reply", "has grown", "value 30, was 3");
    }

    @Test
    void aQuerysRowHasItsFormulaAndAnswerAndLeadsToWhatItMet() {
        add("job", Models.sources(Models.PUSHER).withQuery("in Slow"));

        open("");
        assertThat(find(".matrix tbody tr:not(:has(.mark))").getText()).contains("in Slow", "4 of 8 states");

        find(".matrix .badges a").click();
        assertThat(find("#caption").getText()).startsWith("Step 7 of 7");
    }

    @Test
    void aRunningQueryCountsAsRunning() {
        add("job", Models.sources(PRESS).withQuery("press.up"));
        jobs.results.put("job", new Result.Pending("job.tnces", "job", Status.RUNNING, Progress.NONE));

        open("");

        assertThat(find(".tiles").getText()).contains("1\nrunning").doesNotContain("undecided");
        assertThat(find(".matrix tbody").getText()).contains("press.up");
    }

    @Test
    void allEditedModulesAreNamedAndAllEditsCanBeOpened() {
        String spares = IntStream.range(0, 50)
                .mapToObj("module Aux%1$d { place p = 1  transition t : p[1, inf] -> p }\n"::formatted)
                .collect(Collectors.joining());
        String old = spares + PRESS;
        add("job", Models.sources(old.replace("[1, inf]", "[2, inf]")).withAgainst(Models.sources(old)));

        open("jobs/job");
        assertThat(find("#edited-modules").getText()).contains("Aux49", "Press");

        find("#all-edits").click();
        assertThat(find("#against:not(:has(#all-edits))").getText()).contains("Press: changed", "Aux49: changed");
    }

    @Test
    void aKnownFindingsCounterexampleIsShownAndAnotherMemberOfferedIfThisOneDies() {
        Sources pusher = Models.sources(Models.PUSHER);
        add("job", pusher.withAgainst(pusher));

        open("jobs/job");
        find("#caption");
        assertThat(find("#finding option:checked").getText()).isEqualTo("known: deadlock in Slow");

        server.close();
        assertThat(find("#members a").getAttribute("href")).startsWith("https://127.0.0.1:7001/#/jobs/job");
    }

    @Test
    void noStepOfATraceIsCut() {
        add("job", Sources.collect(Path.of("examples/cell/cycle.tnces")));

        open("jobs/job");
        WebElement box = find(".story .scroll:has(.current)");
        browser.executeAsyncScript("requestAnimationFrame(() => requestAnimationFrame(arguments[0]))");

        assertThat(box.getDomProperty("scrollWidth")).isEqualTo(box.getDomProperty("clientWidth"));
        assertThat(browser.findElements(By.cssSelector(".timeline thead th"))).hasSizeGreaterThan(4);
    }

    @Test
    void aRunningJobsFailuresAreCountedNeedAttentionAndAreLinked() {
        add("job", Models.sources(PRESS));
        List<String> names =
                IntStream.range(0, 40).mapToObj(mode -> "deadlock in M" + mode).toList();
        Progress progress = Progress.NONE.withVerdicts(new VerdictsSoFar(3, 140, 7, List.of(), names));
        jobs.results.put("job", new Result.Pending("job.tnces", "job", Status.RUNNING, progress));

        open("?attention=1");
        assertThat(find(".tiles").getText()).contains("1\nwith findings", "1\nrunning");
        assertThat(find("#forecast").getText()).startsWith("The end of the cluster's last job is unknown");
        assertThat(find(".failing").getText()).contains("running:", "deadlock in M0", "and 137 more");

        find(".failing a.badge").click();
        assertThat(find("#verdict").getText()).isEqualTo("running, 140 failed");
        assertThat(find("#so-far").getText()).contains("deadlock in M39", "and 100 more", "of deadlock in M0 is shown");
    }

    @ParameterizedTest
    @EnumSource(names = {"FAILED", "CANCELLED"})
    void theFindingsOfAJobWithoutAVerdictAreListedAndLeadToTheirTraces(Status status) {
        add("job", Models.sources(Models.PUSHER));
        List<Counterexample> found = Findings.counterexamples(jobs.results.get("job"));
        jobs.results.put("job", new Result.Unanswered("job.tnces", "job", status, "it has ended", found));

        open("");
        assertThat(find(".tiles").getText()).contains("1\nwith findings");

        find(".failing a.badge").click();
        assertThat(find("#caption").getText()).startsWith("Step 7 of 7");
        assertThat(find("#verdict").getText()).startsWith(status.word() + ", 1 failed");
    }

    @Test
    void aRevisionLeadsWithItsVerdictAndManyOpenOnesStayInABox() {
        add("fine", Models.sources(PRESS));
        add("job", Models.sources(PRESS));
        Result.Complete counted = (Result.Complete) jobs.results.get("job");
        List<Undecided> open = IntStream.range(0, 300)
                .mapToObj(number -> new Undecided("p" + number, "Cell", Location.NONE, "memory is short"))
                .toList();
        jobs.results.put("job", counted.with(counted.properties(), open, null));

        open("jobs/fine");
        assertThat(find("#verdict").getText()).isEqualTo("ok");

        open("jobs/job");
        assertThat(find("#verdict").getText()).isEqualTo("300 verdicts undecided");
        find(".properties.open");
        assertThat(find("main").getRect().height).isLessThan(2_000);
    }

    @Test
    void anAcceptedChangeIsNamedBesideItsOldModelAndOnlyWhatWasComparedHasNothingNew() {
        Sources loosened = Models.sources(PRESS.replace("within 40", "within 50"));
        Sources old = new Sources("main/line.tnces", Map.of("main/line.tnces", PRESS.getBytes(UTF_8)));
        add("job", loosened.asking(loosened.asked().accepting(List.of("reply"))).withAgainst(old));
        add("alone", Models.sources(PRESS));

        open("");
        assertThat(find(".matrix tr:has([href*='jobs/job']) .status").getText()).isEqualTo("accepted changes");
        assertThat(find(".tiles").getText())
                .contains("1\nwith accepted changes\n", "0\nnothing new", "1\nok, not compared");
        assertThat(find("#old-models").getText()).isEqualTo("Compared with main/line.tnces");

        open("jobs/job");
        assertThat(find("#old-model").getText()).isEqualTo("Compared with main/line.tnces");
    }

    @Test
    void neitherADrainedNodesThreadsNorAStoppedNodeAreCounted() {
        open("nodes");

        assertThat(find(".nodes").getText()).contains("takes no work", "stopped 1970");
        assertThat(find(".tiles").getText()).contains("1\nlost", "4 of 4\nthreads busy");
    }

    @Test
    void aQueryShowsTheTraceToAStateThatSatisfiesIt() {
        add("job", Models.sources(Models.PUSHER).withQuery("in Slow"));

        open("jobs/job");

        assertThat(find("#caption").getText()).contains("in Slow: switch derate");
        assertThat(find("#ending").getText()).startsWith("A state that satisfies the query");
    }

    @Test
    void allMarksAndAnswersOfAMixedNightAreOnTheScreen() {
        for (String line : List.of("Bottling", "Packing")) {
            String modes = IntStream.range(0, 40)
                    .mapToObj(mode -> "configuration %1$s%2$d { instance l : L }  switch s%2$d : %1$s%2$d -> %1$s%3$d\n"
                            .formatted(line, mode, (mode + 1) % 40))
                    .collect(Collectors.joining());
            Sources sources = Models.sources(
                    "module L { place a = 1  transition t : a[1, inf] -> a }  initial " + line + "0\n" + modes);
            add("revisions-of-tonight-" + line + "-1", sources);
            add("revisions-of-tonight-" + line + "-2", sources);
        }
        add("failing", Models.sources(Models.PUSHER));
        add("query", Models.sources(Models.PUSHER).withQuery("in Slow"));

        open("");
        find(".matrix .answer");

        assertThat(browser.executeScript("""
                        const edge = document.querySelector('.tall').getBoundingClientRect().right;
                        return [...document.querySelectorAll('.matrix :is(.mark, .badge)')]
                          .filter(node => node.getBoundingClientRect().right > edge).length
                        """)).isEqualTo(0L);
    }

    @Test
    void laterStepsAreNotFaded() {
        add("job", Models.sources(Models.PUSHER));

        open("jobs/job?finding=deadlock&step=0");

        find(".timeline .later");
        // The steps are drawn again once their box is laid out, so no element is held.
        assertThat(browser.executeScript("return getComputedStyle(document.querySelector('.later')).opacity"))
                .isEqualTo("1");
    }

    @Test
    void theNightAndTheRevisionAgreeOnTheStatesOfAPart() {
        Sources pusher = Models.sources(Models.PUSHER);
        add("job", pusher.asking(pusher.asked().confinedTo(List.of("Slow"))));

        open("");
        assertThat(find(".matrix td.number").getText()).isEqualTo("4");

        open("jobs/job");
        assertThat(find("#status").getText()).contains("4 states in what --only selects (the whole model has 8 states");
    }

    @Test
    void aLiveFailureGivesItsCauseOnce() {
        add("job", Models.sources("""
                module Gate { input event go  place idle = 1, waiting  transition start : idle[1, inf] -> waiting
                  transition pass : waiting -> idle on go }
                module Drive { output event go = run  place ready = 1, stuck
                  transition jam : ready -> stuck  transition run : ready[5, inf] -> ready }
                configuration Night { instance gate : Gate  instance drive : Drive  connect drive.go -> gate.go
                  property moves : live gate.pass }
                """));

        open("jobs/job?finding=moves");
        find("#ending");

        assertThat(find("main").getText()).containsOnlyOnce("no transition takes from drive.stuck");
    }

    private void add(String job, Sources sources) {
        jobs.submissions.put(job, new Submission(job, "ada", job + ".tnces", sources, CheckOptions.DEFAULT));
        Result result = check(job, sources);
        jobs.results.put(
                job,
                sources.against() == null
                        ? result
                        : Comparisons.compared(result, check(job, sources.against()), sources));
    }

    private Result check(String job, Sources sources) {
        try (LocalChecker checker = new LocalChecker(store, 1, 1 << 28)) {
            return checker.check(job + ".tnces", () -> ModelReader.parse(sources), CheckOptions.DEFAULT)
                    .result()
                    .join();
        }
    }

    private void open(String view) {
        open(CREDENTIALS.secret(), view);
    }

    private void open(String password, String view) {
        browser.get("about:blank");
        browser.get("https://ada:" + password + "@127.0.0.1:" + server.port() + "/#/" + view);
    }

    private static WebElement find(String selector) {
        return browser.findElement(By.cssSelector(selector));
    }
}
