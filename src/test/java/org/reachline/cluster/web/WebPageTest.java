package org.reachline.cluster.web;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Rectangle;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.cluster.Submission;
import org.reachline.cluster.UnavailableException;
import org.reachline.cluster.export.GraphService;
import org.reachline.cluster.local.LocalChecker;
import org.reachline.model.language.ModelReader;
import org.reachline.model.language.Questions;
import org.reachline.model.language.Sources;
import org.reachline.model.task.CheckOptions;
import org.reachline.model.task.Progress;
import org.reachline.platform.transport.Credentials;
import org.reachline.testing.Comparisons;
import org.reachline.testing.Models;
import org.reachline.testing.UndecidedResults;

/** Drives the page in Chromium, over HTTPS. It is skipped where there is no chromedriver, except in CI. */
class WebPageTest {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final FakeJobs JOBS = new FakeJobs();

    private static final String STANDSTILL = """
            module Gate { input event go  place idle = 1, waiting  transition start : idle[1, inf] -> waiting
              transition pass : waiting -> idle on go }
            module Drive { output event go = run  place ready = 1, stuck
              transition jam : ready -> stuck  transition run : ready[5, inf] -> ready }
            configuration Night { instance gate : Gate  instance drive : Drive  connect drive.go -> gate.go }
            switch again : Night -> Night keep all
            """;
    private static final String LAMP = """
            module Lamp { place lit = 1, off  transition flash : lit[2, inf] -> lit }
            configuration Cell { instance lamp : Lamp }
            """;
    private static final Set<String> STANDING_JOBS = Set.of("pusher", "revised", "many", "broken");

    private static Result standstill;
    private static Result stoppedAtStandstill;
    private static ApiServer server;
    private static ChromeDriver browser;

    @TempDir
    Path store;

    @BeforeAll
    static void start(@TempDir Path data) throws IOException {
        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            add(checker, "pusher", MARKUP + ".tnces", Models.PUSHER);
            add(checker, "revised", "r1/main.tnces", Models.PUSHER.replace("connect cyl.home -> ctl.home", ""));
            Sources compared = JOBS.submissions.get("revised").sources().withAgainst(Models.sources(Models.PUSHER));
            JOBS.submissions.put(
                    "revised", new Submission("revised", "adam", "r1/main.tnces", compared, CheckOptions.DEFAULT));
            JOBS.results.put(
                    "revised", Comparisons.compared(JOBS.results.get("revised"), JOBS.results.get("pusher"), compared));
            add(checker, "many", "r10/main.tnces", manyConfigurations());
            add(checker, "broken", "broken.tnces", "import \"" + MARKUP + "\"");
            CheckOptions failFast = new CheckOptions(false, CheckOptions.Method.AUTO, 0, 1_000, true, 5_000);
            standstill = check(checker, STANDSTILL, CheckOptions.DEFAULT);
            stoppedAtStandstill = check(checker, STANDSTILL, failFast);
        }

        server = new ApiServer(
                JOBS,
                GraphService.NONE,
                CREDENTIALS,
                new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0),
                true);
        browser = Chromium.start();
    }

    @BeforeEach
    void reset() {
        JOBS.results.keySet().retainAll(STANDING_JOBS);
        JOBS.results.put("waiting", new Result.Pending("waiting.tnces", "waiting", Status.QUEUED, Progress.NONE));
        JOBS.beforeSpec = () -> {};
        Chromium.resize(browser, 1400);
    }

    @AfterAll
    static void stop() {
        if (browser != null) {
            browser.quit();
        }
        if (server != null) {
            server.close();
        }
    }

    @Test
    void whatIsUndecidedIsNotShownAsOk(@TempDir Path data) {
        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            add(checker, "open", "open.tnces", """
                    module Lamp { place lit = 1  transition flash : lit[2, inf] -> lit }
                    configuration Cell { instance lamp : Lamp }
                    """);
        }
        JOBS.results.put("open", UndecidedResults.withOpenTimeLock(JOBS.results.get("open"), "Cell"));

        open("/");
        assertThat(find(".open").getText()).contains("undecided: no_time_lock in Cell");
        assertThat(find(".tiles").getText()).contains("1\nundecided");

        find(".matrix .mark.undecided[href*=open]").click();
        assertThat(find("table.properties.open").getText()).contains("no_time_lock in Cell", "memory is short");
        assertThat(find(".configurations").getText()).contains("undecided");
    }

    @Test
    void aVerdictLeadsToItsCounterexampleWhichIsSteppedThrough() {
        open("/");
        assertThat(find(".matrix").getText()).contains(MARKUP, "Fast", "Slow", "invalid", "queued");
        assertThat(find("h1").getText()).isEqualTo("4 of 5 revisions done");

        find(".matrix .mark.deadlock[href*=pusher]").click();
        assertThat(find("#caption").getText()).isEqualTo("Step 7 of 7, time 12, in Slow: ctl.wear");
        assertThat(find("h1").getText()).isEqualTo(MARKUP + ".tnces");
        assertThat(find("#ending").getText()).contains("ctl.worn");
        assertThat(currentColumn()).containsExactly("▸ wear\nworn", "extended");

        find("#first").click();
        assertThat(currentColumn()).containsExactly("idle", "retracted");
        find("#next").click();
        assertThat(currentColumn()).containsExactly("▸ go\nwaiting", "▸ start\nmoving");
    }

    @Test
    void theNightLeadsWithWhatIsNewAndTheRevisionWithItsEditAndItsCause() {
        open("/");
        assertThat(find(".news").getText())
                .contains("r1/main.tnces\nadam", "deadlock in Fast")
                .doesNotContain("r10/", MARKUP);
        assertThat(find(".errors").getText()).contains("invalid: ");
        assertThat(find(".tiles").getText()).contains("1\nwith new findings", "2\nwith findings, not compared");

        find(".news a[href*=revised].badge").click();
        assertThat(find("#ending li").getText())
                .isEqualTo("ctl: go waits for a condition input that is not connected likely cause");
        assertThat(find("#against").getText())
                .contains("Fast: removed connect cyl.home -> ctl.home", "deadlock in Slow");
        assertThat(find("main").getText())
                .containsPattern("tnces:\\d+:\\d+: input ctl.home is unconnected")
                .doesNotContain("[object");
    }

    @Test
    void filtersTakeAnyPartInAnyCaseAndLiveInTheAddress() {
        open("/#/?owner=DAM");
        assertThat(find(".matrix").getText()).contains("r1/").doesNotContain("r10/");

        open("/");
        find("#model").sendKeys("R1/ma");
        find(".matrix tbody tr:only-child a[href*=revised]");
        browser.navigate().refresh();
        assertThat(find(".matrix").getText()).contains("r1/", "1970-01-0").doesNotContain("r10/");
        assertThat(find("#model").getDomProperty("value")).isEqualTo("R1/ma");
    }

    @ParameterizedTest
    @ValueSource(strings = {"model=broken", "attention=1"})
    void filtersLookBeyondTheNewestThousandJobs(String filter) {
        for (int index = 0; index < 1_010; index++) {
            JOBS.results.put(
                    "a" + index, new Result.Pending("queued.tnces", "a" + index, Status.QUEUED, Progress.NONE));
        }

        open("/#/?" + filter);

        assertThat(find(".matrix").getText()).contains("broken.tnces").doesNotContain("queued.tnces");
    }

    @Test
    void noErrorIsLeftOut() {
        for (int index = 0; index < 40; index++) {
            JOBS.results.put("e" + index, new Result.Unanswered("e.tnces", "e" + index, Status.FAILED, "no memory"));
        }

        open("/");

        assertThat(browser.findElements(By.cssSelector(".errors tbody tr"))).hasSize(41);
    }

    @Test
    void aJobThatStoppedAtAKnownPropertyIsUnsureAndShowsItsOwnerAndCause() {
        Sources sources = Models.sources(STANDSTILL);
        addStandstill(Comparisons.compared(stoppedAtStandstill, standstill, sources.withAgainst(sources)));

        open("/");
        assertThat(find(".tiles").getText()).contains("1\nunsure", "0\nnothing new");
        assertThat(find(".doubts").getText()).contains("stopped at a known finding");

        open("/#/jobs/night?finding=no_standstill");
        assertThat(find("#ending li:has(.cause)").getText()).startsWith("drive: ");
        assertThat(find("#finding").getText().strip()).isEqualTo("known: no_standstill in Night");
        assertThat(find("#submitter").getText()).startsWith("By Grace, 1970");
        assertThat(find("#against").getText()).contains("stopped at a known finding");
    }

    @Test
    void aRevisionThatChecksLessIsUnsure() {
        Sources old = Models.sources(STANDSTILL + "\nproperty gone : AG 1 < 2");
        addStandstill(Comparisons.compared(
                standstill, standstill, Models.sources(STANDSTILL).withAgainst(old)));

        open("/");
        assertThat(find(".tiles").getText()).contains("1\nunsure");
        assertThat(find(".doubts").getText()).contains("CHECKS LESS", "gone");

        open("/#/jobs/night");
        assertThat(find("#against").getText()).contains("Unsure").doesNotContain("no finding");
    }

    @Test
    void aGrownValueNeedsAttention() {
        String text = """
                module M { place a = 1, b  transition go : a[1, inf] -> b  transition back : b[%d, inf] -> a }
                configuration Cell { instance m : M  property reply : m.go leads to m.back }
                """;
        addCompared(text.formatted(3), text.formatted(30));

        open("/#/?model=job.tnces&attention=1");

        assertThat(find(".doubts").getText()).contains("1 GROWN value", "reply in Cell, from 3 to 30");
        assertThat(find(".matrix").getText()).contains("grown values");
    }

    @Test
    void anOldModelWithoutAVerdictIsNamedBesideACleanRevision() {
        addCompared("module M { place p  transition t : -> p } configuration Cell { instance m : M }", LAMP);

        open("/#/?model=job.tnces");
        assertThat(find(".doubts").getText()).contains("the old model has NO VERDICT");

        open("/#/jobs/job");
        assertThat(find("#against").getText()).contains("Old model\nno verdict, failed: ");
    }

    @Test
    void aFindingWhoseLineHasChangedIsNotShownAsKnown() {
        String jams = LAMP.replace("-> lit", "-> off");
        addCompared(jams, jams.replace("[2, inf]", "[3, inf]"));

        open("/#/?model=job.tnces");
        assertThat(find(".doubts").getText()).contains("fails as before, but its line has changed: deadlock in Cell");

        open("/#/jobs/job");
        assertThat(find("#finding").getText().strip()).isEqualTo("line changed: deadlock in Cell");
        assertThat(find("#against").getText()).contains("Line changed").doesNotContain("Known", "Unchecked");
    }

    @Test
    void aConfigurationInWhichAPropertyFailsIsNotMarkedOk() {
        addStandstill(standstill);

        open("/");
        find(".matrix .mark.property[href*=night]").click();

        assertThat(find("#ending h3").getText()).startsWith("Property no_standstill fails in Night");
        assertThat(find(".configurations").getText()).contains("fails no_standstill");
    }

    @Test
    void oneCanJumpToASwitchAndReloadAtThatStep() {
        open("/#/jobs/pusher");
        find("#switches option:nth-child(2)").click();
        browser.navigate().refresh();

        assertThat(find("#caption").getText()).isEqualTo("Step 4 of 7, time 5, in Slow: switch derate");
    }

    @ParameterizedTest
    @CsvSource({
        "jobs/pusher?configuration=Fast, Nothing was found in it",
        "jobs/pusher/Fast, Nothing was found in it",
        "jobs/pusher?configuration=Other, no verdict on a configuration called Other",
        "jobs/pusher?finding=other, no finding called other",
        "jobs/other, no such job",
        "jobs/%E0, malformed",
        "?status=done, unknown status done",
        "other, no such page"
    })
    void anAddressWithoutAFindingSaysSoAndShowsNoOther(String address, String remark) {
        open("/#/" + address);

        assertThat(find("#remark, #missing").getText()).contains(remark);
        assertThat(browser.executeScript("return document.querySelector('#caption')"))
                .isNull();
    }

    @Test
    void anOperatorCancelsAJob() {
        open("/#/jobs/waiting");
        find("div:not([hidden]) > #cancel").click();
        browser.switchTo().alert().accept();

        assertThat(find("pre").getText()).isEqualTo("the job was cancelled");
    }

    @Test
    void theKeyboardFocusSurvivesARefresh() {
        open("/");
        WebElement link = find(".matrix .name[href*=pusher]");
        browser.executeScript("arguments[0].focus()", link);
        JOBS.results.put("waiting", new Result.Pending("renamed", "waiting", Status.RUNNING, Progress.NONE));

        find(".name[title=renamed]");
        assertThat(browser.switchTo().activeElement().getText()).isEqualTo(MARKUP + ".tnces");
    }

    @Test
    void aModelWithManyConfigurationsHidesNoFinding() {
        open("/");

        assertThat(find(".matrix .mark.violated[href*=many]").getDomProperty("title"))
                .startsWith("C125: violates x");
        assertThat(find(".matrix .mark.deadlock[href*=pusher]").getDomProperty("title"))
                .startsWith("Slow");
    }

    @Test
    void onAPhoneNamesStayBesideTheMarksAndTheCurrentStep() {
        Chromium.resize(browser, 420);
        open("/");
        browser.executeScript("arguments[0].scrollIntoView({inline: 'end'})", find(".matrix .mark.deadlock"));
        assertInView(".matrix tbody th", ".matrix .mark.deadlock");

        open("/#/jobs/many");
        find(".timeline .current");
        browser.executeAsyncScript("requestAnimationFrame(() => requestAnimationFrame(arguments[0]))");
        assertInView(".timeline tbody th", ".timeline .current");
    }

    @Test
    void anErrorIsShownAsText() {
        open("/#/jobs/broken");

        assertThat(find("pre").getText()).contains(MARKUP);
        assertThat(browser.executeScript("return document.images.length")).isEqualTo(0L);
    }

    @Test
    void nodesShowTheirLoadAndAMissingMember() {
        open("/#/nodes");

        assertThat(find("main:has(.nodes)").getDomProperty("innerText"))
                .contains(
                        FakeJobs.NODE.name(),
                        "4 of 4",
                        "1.0 GiB of 4.0 GiB",
                        "slow at 20%",
                        "catalog, down",
                        "killed",
                        "lost 1970",
                        "1.2+abc");
    }

    @Test
    void aRevisionThatDropsItsChecksIsNotOkThoughTheOldModelHasNoVerdict() {
        addCompared(
                "module M { place p  transition t : -> p } configuration Cell { instance m : M  invariant some : m.p >= 0 }",
                LAMP);

        open("/#/?attention=1");

        assertThat(find(".doubts").getText()).contains("invariant some is gone in Cell");
    }

    @Test
    void aNewWarningNamesItsOwnSubject() {
        String old = LAMP.replace("-> lit }", "-> lit  transition relight : off -> lit }");
        addCompared(old, old.replace("lamp : Lamp", "lamp : Lamp  instance spare : Lamp"));

        open("/#/jobs/job");

        assertThat(find("#against").getText())
                .contains("spare.relight never fires")
                .doesNotContain("lamp.relight");
    }

    @Test
    void aKnownFindingStaysKnownBesideANewOne() {
        String old = LAMP.replace("inf] -> lit", "inf] -> off");
        addCompared(old, old.replace("lamp : Lamp", "lamp : Lamp  invariant safe : lamp.lit"));

        open("/");
        WebElement mark = find(".matrix .mark[href*='jobs/job']");
        assertThat(mark.getDomProperty("title")).contains("new: violates safe, known: deadlock");
        mark.click();
        assertThat(find(".configurations").getText()).contains("new: violates safe, known: deadlock");
    }

    @Test
    void aKnownFailureOfTheModelsOwnPropertyIsShown() {
        String text = LAMP + "property dark : EF lamp.off";
        addCompared(text, text);

        open("/#/?model=job.tnces");
        assertThat(find(".matrix").getText()).contains("known:", "dark");
        find(".matrix .mark").click();
        assertThat(find("#remark").getText()).contains("fails dark").doesNotContain("Nothing was found");
    }

    @Test
    void nothingIsClaimedAboutAnOldModelThatIsInvalid() {
        addCompared("module {", LAMP);

        open("/#/jobs/job");

        assertThat(find("#against").getText())
                .contains("the old model is invalid")
                .doesNotContain("Edited");
    }

    @Test
    void aPlaceMayHaveTheNameOfAMethodOfAllObjects() {
        addJob(Models.sources(
                "module M { place a = 1, toString  transition t : a -> toString } configuration C { instance m : M }"));

        open("/#/jobs/job");

        assertThat(find("#caption, #remark").getText()).startsWith("Step 1 of 1");
    }

    @Test
    void aFindingWithTheLongestNamesIsShownAndNoOther() {
        String name = "\u7dda".repeat(1_000);
        addJob(Models.sources("""
                module M { place a = 3, b  transition t : a[1, inf] -> b }
                configuration C { instance m : M  invariant few : m.b < 1 }
                allow deadlock in C
                property pathless : EF m.b == 4
                property %s : AG m.b < 2
                """.formatted(name)));

        open("/#/jobs/job?finding=" + name);

        assertThat(find("#caption, #remark").getText()).startsWith("Step 2 of 2");
    }

    @Test
    void aFindingIsNotTakenForAnotherThatStartsWithItsName() {
        String formula = """
                <property><id>%s</id><formula><all-paths><globally><integer-le><tokens-count><place>q</place></tokens-count>
                <integer-constant>0</integer-constant></integer-le></globally></all-paths></formula></property>
                """;
        String net = """
                <pnml><net id='n'><place id='p' initialMarking='1'/><place id='q'/><transition id='t'/>
                <arc source='p' target='t'/><arc source='t' target='q'/></net></pnml>
                """;
        String formulas =
                "<property-set>" + formula.formatted("safety two") + formula.formatted("safety") + "</property-set>";
        addJob(Models.sources(net).withFormulas(new Sources("f.xml", Map.of("f.xml", formulas.getBytes(UTF_8)))));

        open("/#/jobs/job?finding=safety");

        assertThat(find("#finding").getDomProperty("value")).isEqualTo("safety");
    }

    @Test
    void theNightsCountsAgreeAndSayWhatTheyCover() {
        JOBS.results.put("c", Result.Unanswered.cancelled("c.tnces", "c"));
        open("/");
        assertThat(find(".tiles").getText()).contains("1\nwithout a verdict", "1\ncancelled");
        assertThat(find("main").getText()).contains("Without a verdict: 1 revision");

        for (int index = 0; index < 1_010; index++) {
            JOBS.results.put("a" + index, new Result.Pending("q.tnces", "a" + index, Status.QUEUED, Progress.NONE));
        }
        open("/");
        assertThat(find("h1").getText()).isEqualTo("0 of 1,000 revisions done on this page");
        assertThat(find("#coverage").getText()).contains("leave out the older jobs");
    }

    @Test
    void aQueryIsNotCountedAsOk() {
        addJob(Models.sources(LAMP + "property dark : EF lamp.off").withQuery("lamp.lit"));

        open("/#/?model=job.tnces");

        assertThat(find(".tiles").getText()).contains("0\nok", "1\nfrom a query");
        assertThat(find(".matrix tbody tr:not(:has(.mark, .ok))").getText()).contains("lamp.lit", "1 of 1 state");
    }

    @Test
    void aCancelledQueryIsNotCountedAsARevisionInTrouble() {
        addJob(Models.sources(LAMP).withQuery("lamp.lit"));
        JOBS.results.put("job", Result.Unanswered.cancelled("job.tnces", "job"));

        open("/#/?model=job.tnces");

        assertThat(find(".tiles").getText()).contains("1\nfrom a query").doesNotContain("cancelled");
    }

    @Test
    void aQueryShowsItsFormulaAndItsCountAndNoVerdict() {
        addJob(Models.sources(Models.PUSHER).withQuery("in Slow"));

        open("/#/jobs/job");

        assertThat(find("#query").getText()).startsWith("Query in Slow: 4 of 8 states");
        assertThat(find("main").getText()).doesNotContain("holds");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lamp.flash leads to lamp.flash within 5 | holds among 1 state, longest time
            lamp.lit leads to lamp.flash within 1   | fails among 1 state: the response can take 2
            live lamp.flash                         | holds among 1 state.
            """)
    void aQueryThatIsJudgedShowsItsVerdictAndNoCount(String formula, String answer) {
        addJob(Models.sources(LAMP).withQuery(formula));

        open("/#/jobs/job");

        assertThat(find("#query").getText()).contains(answer).doesNotContain(" of 1 state");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"\"p#1\" leads to \"p#1\" | holds among 1 state", "\"a leads to b\" | 0 of 1 state"})
    void aQuotedNameDoesNotChangeTheKindOfAQuery(String formula, String answer) {
        addJob(Models.sources("""
                <pnml><net id="n" type="http://www.pnml.org/version-2009/grammar/ptnet"><page id="g">
                  <place id="p#1"><initialMarking><text>1</text></initialMarking></place><place id="a leads to b"/>
                </page></net></pnml>
                """).withQuery(formula));

        open("/#/jobs/job");

        assertThat(find("#query").getText()).contains(answer);
    }

    @Test
    void whatTheWholeModelLeavesUndecidedShowsInEachConfigurationAndBesideAFinding() {
        addJob(Models.sources(LAMP + "property dark : EF lamp.off"));
        JOBS.results.put("job", UndecidedResults.withOpenTimeLock(JOBS.results.get("job"), null));

        open("/#/?model=job.tnces");
        assertThat(find(".matrix tbody tr").getText()).contains("findings", "1 undecided");
        assertThat(find(".open").getText()).contains("undecided: no_time_lock");

        find(".matrix .mark.undecided").click();
        assertThat(find("#remark").getText()).contains("Cell: undecided", "Left undecided: no_time_lock");
    }

    @Test
    void theLoopStartsAtItsFirstStepThatRepeats() {
        addJob(Models.sources("""
                module M { place a = 1, b, c, done  transition enter : a[1, inf] -> b
                  transition there : b[1, inf] -> c  transition back : c[1, inf] -> b }
                configuration C { instance m : M }
                property ends : m.a leads to m.done
                """));
        open("/#/jobs/job");

        find("#loop").click();

        assertThat(find("#caption").getText()).startsWith("Step 2 of 3").endsWith("m.there");
        assertThat(browser.findElements(By.cssSelector(".timeline .repeated"))).hasSize(2);
    }

    @Test
    void aTraceThatIsLeftOutHasNoSteps() {
        addJob(Models.sources("""
                module Batch { place todo = 260000, done  transition work : todo -> done }
                configuration Run { instance b : Batch }
                """));

        open("/#/jobs/job");

        assertThat(find("#remark").getText()).containsOnlyOnce("trace is left out");
        assertThat(find("main").getText()).doesNotContain("Step 0");
    }

    @Test
    void aPropertysCounterexampleHasItsLikelyCauseBesideIt() {
        addJob(Models.sources(STANDSTILL + "property passes : live gate.pass"));

        open("/#/jobs/job?finding=passes");

        assertThat(find("#ending").getText()).contains("Likely cause: ", "drive");
    }

    @Test
    void aCounterexampleIsLoadedAgainAfterAnError() {
        JOBS.beforeSpec = () -> {
            throw new UnavailableException("no leader");
        };
        open("/#/jobs/pusher?finding=deadlock+in+Slow&step=4");
        assertThat(find("#remark").getText()).contains("cannot be shown");

        JOBS.beforeSpec = () -> {};

        assertThat(find("#caption").getText()).startsWith("Step 4 of 7");
    }

    @Test
    void aLinkScrollsToItsStep() {
        browser.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", 1400, "height", 250, "deviceScaleFactor", 1, "mobile", false));

        open("/#/jobs/revised?finding=deadlock+in+Fast&step=1");

        Number bottom =
                (Number) browser.executeScript("return arguments[0].getBoundingClientRect().bottom", find("#caption"));
        assertThat(bottom.intValue()).isBetween(1, 250);
    }

    @Test
    void theFiguresOfAMemberThatHangsAreMarkedUntilItAnswers() {
        open("/#/nodes");
        find("main table");
        CompletableFuture<Void> woken = new CompletableFuture<>();
        JOBS.beforeStatus = woken::join;
        try {
            find("main.stale");
            assertThat(find("#problem").getText()).isEqualTo("Not up to date: the cluster has not answered yet");
            assertThat(find("#members a").getAttribute("href")).isEqualTo("https://127.0.0.1:7001/#/nodes");
        } finally {
            woken.complete(null);
        }

        find("main:not(.stale)");
        assertThat(find("#problem").getText()).isEmpty();
    }

    @Test
    void anAcceptedChangeIsListed() {
        String old = """
                module Lamp { place lit = 1  transition blink : lit[1, 1] -> lit }
                configuration A { instance lamp : Lamp  invariant one : lamp.lit <= 1 }
                """;
        Sources sources = Models.sources(old.replace("<= 1", "<= 2"))
                .withAgainst(Models.sources(old))
                .asking(Questions.NONE.accepting(List.of("one")));
        addJob(sources);
        JOBS.results.put("job", Comparisons.compared(JOBS.results.get("job"), resultOf(sources.against()), sources));

        open("/#/jobs/job");

        assertThat(find("#against").getText())
                .contains("Accepted\ninvariant one is changed in A")
                .doesNotContain("Checks less");
    }

    @Test
    void anOwnerCanBeChosenExactly() {
        open("/#/?owner=ada");
        assertThat(find(".matrix").getText()).contains("r1/", "r10/");

        find("#exact").click();

        find(".matrix:not(:has(a[href*=revised]))");
        assertThat(find(".matrix").getText()).contains("r10/");
        assertThat(browser.getCurrentUrl()).endsWith("owner=ada&exact=1");
    }

    private void addCompared(String old, String revised) {
        Sources sources = Models.sources(revised).withAgainst(Models.sources(old));
        addJob(sources);
        JOBS.results.put("job", Comparisons.compared(JOBS.results.get("job"), resultOf(sources.against()), sources));
    }

    private void addJob(Sources sources) {
        JOBS.submissions.put("job", new Submission("job", "ada", "job.tnces", sources, CheckOptions.DEFAULT));
        JOBS.results.put("job", resultOf(sources));
    }

    private Result resultOf(Sources sources) {
        try (LocalChecker checker = new LocalChecker(store, 1, 1 << 28)) {
            return checker.check("job.tnces", () -> ModelReader.parse(sources), CheckOptions.DEFAULT)
                    .result()
                    .join();
        }
    }

    private static void add(LocalChecker checker, String job, String name, String text) {
        Sources sources = Models.sources(text);
        JOBS.submissions.put(job, new Submission(job, "ada", name, sources, CheckOptions.DEFAULT));
        JOBS.results.put(
                job,
                checker.check(name, () -> ModelReader.parse(sources), CheckOptions.DEFAULT)
                        .result()
                        .join());
    }

    private static Result check(LocalChecker checker, String text, CheckOptions options) {
        return checker.check("night.tnces", () -> ModelReader.parse(Models.sources(text)), options)
                .result()
                .join();
    }

    private static void addStandstill(Result result) {
        JOBS.submissions.put(
                "night",
                new Submission("night", "Grace", "night.tnces", Models.sources(STANDSTILL), CheckOptions.DEFAULT));
        JOBS.results.put("night", result);
    }

    private static String manyConfigurations() {
        StringBuilder text = new StringBuilder("module L { place a = 1  transition t : a[1, inf] -> a }  initial C0\n");
        for (int index = 0; index < 130; index++) {
            text.append("configuration C%d { instance l : L %s }  switch s%d : C%d -> C%d\n"
                    .formatted(index, index == 125 ? "invariant x : not l.a" : "", index, index, (index + 1) % 130));
        }
        return text.toString();
    }

    private static void assertInView(String name, String beside) {
        Rectangle left = find(name).getRect();
        Rectangle right = find(beside).getRect();
        assertThat(List.of(0, left.x, left.x + left.width - 1, right.x, right.x + right.width, 420))
                .isSorted();
    }

    private static void open(String path) {
        browser.get("about:blank");
        browser.get("https://ada:" + CREDENTIALS.secret() + "@127.0.0.1:" + server.port() + path);
    }

    private static WebElement find(String selector) {
        return browser.findElement(By.cssSelector(selector));
    }

    private static List<String> currentColumn() {
        return browser.findElements(By.cssSelector(".timeline .current")).stream()
                .map(WebElement::getText)
                .toList();
    }
}
