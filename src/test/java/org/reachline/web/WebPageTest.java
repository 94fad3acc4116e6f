package org.reachline.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.reachline.check.Result;
import org.reachline.check.Status;
import org.reachline.check.local.LocalChecker;
import org.reachline.cluster.Submission;
import org.reachline.language.ModelReader;
import org.reachline.language.Sources;
import org.reachline.task.CheckOptions;
import org.reachline.task.Progress;
import org.reachline.testing.Models;
import org.reachline.transport.Credentials;

/** Drives the page in Chromium. It is skipped where there is no chromedriver, except in CI. */
class WebPageTest {
    private static final String MARKUP = "<img src=x onerror=alert(1)>";
    private static final Credentials CREDENTIALS = Credentials.generate();
    private static final FakeJobs JOBS = new FakeJobs();

    private static ApiServer server;
    private static ChromeDriver browser;

    @BeforeAll
    static void start(@TempDir Path data) throws IOException {
        Optional<File> driver = Stream.of(System.getenv("PATH").split(File.pathSeparator))
                .map(folder -> new File(folder, "chromedriver"))
                .filter(File::canExecute)
                .findFirst();
        assumeTrue(driver.isPresent() || System.getenv("CI") != null, "chromedriver is not on the PATH");
        try (LocalChecker checker = new LocalChecker(data, 1, 1 << 28)) {
            add(checker, "pusher", MARKUP + ".tnces", Models.PUSHER);
            add(checker, "broken", "broken.tnces", "import \"" + MARKUP + "\"");
        }
        JOBS.results.put("waiting", new Result.Pending("waiting.tnces", "waiting", Status.QUEUED, Progress.NONE));
        server = new ApiServer(JOBS, CREDENTIALS, new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
        ChromeOptions options = new ChromeOptions()
                .addArguments(
                        "--headless",
                        "--disable-gpu",
                        "--disable-quic",
                        "--disable-background-networking",
                        "--disable-component-update",
                        "--disable-dev-shm-usage");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        browser = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(driver.orElseThrow())
                        .build(),
                options);
        browser.manage().timeouts().implicitlyWait(Duration.ofMinutes(1));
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
    void aVerdictLeadsToItsCounterexampleWhichIsSteppedThrough() {
        open("/");
        assertThat(find(".matrix").getText()).contains(MARKUP, "Fast", "Slow", "invalid", "queued");
        assertThat(find("h1").getText()).isEqualTo("2 of 3 revisions done");

        find(".matrix .mark.deadlock").click();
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
    void anErrorIsShownAsText() {
        open("/#/jobs/broken");

        assertThat(find("pre").getText()).contains(MARKUP);
        assertThat(browser.executeScript("return document.images.length")).isEqualTo(0L);
    }

    @Test
    void nodesShowTheirLoadAndAMissingMember() {
        open("/#/nodes");

        assertThat(find("main:has(.nodes)").getDomProperty("innerText"))
                .contains(FakeJobs.NODE.name(), "4 of 4", "1.0 GiB of 4.0 GiB", "catalog, down");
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

    private static void open(String path) {
        browser.get("about:blank");
        browser.get("http://ada:" + CREDENTIALS.secret() + "@127.0.0.1:" + server.port() + path);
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
