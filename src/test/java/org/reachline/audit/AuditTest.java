package org.reachline.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.audit.Breach.Promise;
import org.reachline.audit.Exchange.Kind;

/** A short audit with each quick fault that needs no root, and doctored copies of its record, which must not pass. */
class AuditTest {
    private static final long SEED = 1;
    private static final Command REACHLINE = Command.of(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            "-cp",
            System.getProperty("java.class.path"),
            "-Xmx512m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "org.reachline.cli.Main");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path folder;

    private static Trial trial;
    private static List<Breach> stalls;
    private static List<Exchange> record;

    @BeforeAll
    static void recordUnderFaults() throws Exception {
        Workload workload = new WorkloadGenerator(
                        REACHLINE,
                        folder.resolve("workload"),
                        new WorkloadGenerator.Size(3, 10_000, 100_000, 1, 1),
                        SEED)
                .generate();
        trial = new Trial(REACHLINE, workload, folder, SEED);
        Machines machines = new Machines.Shared();
        List<Fault> kinds = Fault.possibleOn(machines).stream()
                .filter(fault -> !fault.opensRound() && fault != Fault.TERM_COMPOSER)
                .toList();
        stalls = trial.recordUnderFaults(machines, 4, REACHLINE, kinds, new Trial.FaultCounts(0, 0, kinds.size()))
                .breaches();
        record = trial.readRecord();
    }

    /** These models are small enough for {@code replay} to confirm every claim. */
    @Test
    void everyPromiseIsKept() throws Exception {
        AuditVerdict verdict = trial.judge(record);
        assertThat(stalls).isEmpty();
        assertThat(verdict.breaches()).isEmpty();
        assertThat(verdict.counts().elementSet())
                .contains("distinct traces", "verdicts with value", "queries that succeeded")
                .doesNotContain(AuditVerdict.UNCONFIRMED_TRACES);
    }

    @Test
    void aWrongCountIsCaught() {
        assertCaught(
                Promise.RIGHT_ANSWER,
                withReply(reply -> reply.put("states", reply.path("states").asLong() - 1)));
    }

    @Test
    void aMissingPropertyIsCaught() {
        assertCaught(Promise.RIGHT_ANSWER, withReply(reply -> reply.without("properties")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"holds", "value", "least", "configuration"})
    void aWrongVerdictOrTimeIsCaught(String field) {
        assertCaught(Promise.RIGHT_ANSWER, withReply(reply -> {
            reply.withObject("/properties/0").put(field, 4711);
            return reply;
        }));
    }

    @Test
    void aValidModelThatIsCalledInvalidIsCaught() {
        assertCaught(
                Promise.EVERY_JOB_ENDS, withReply(reply -> reply.removeAll().put("status", "invalid")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"states", "holds", "value"})
    void aWrongAnswerToAQueryIsCaught(String field) {
        Exchange query = first(exchange -> exchange.kind() == Kind.QUERY);
        assertCaught(
                Promise.RIGHT_ANSWER,
                query.withReply(200, query.reply().<ObjectNode>deepCopy().put(field, -1)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"states", "edges", "edgeHashes", "stateHashes"})
    void anExportThatOnlyLooksCompleteIsCaught(String field) {
        ObjectNode reply = wholeExport().reply().deepCopy();
        reply.withObject("/graph").put(field, "1");
        assertCaught(Promise.EXPORT_IS_WHOLE, wholeExport().withReply(200, reply));
        assertCaught(Promise.EXPORT_IS_WHOLE, wholeExport().withReply(Exchange.NO_REPLY, reply));
    }

    @Test
    void anExportThatSucceedsWithoutAGraphIsCaught() {
        assertCaught(Promise.EXPORT_IS_WHOLE, wholeExport().withReply(200, AuditJson.MAPPER.createObjectNode()));
    }

    @Test
    void anEdgeToAnotherStateChangesTheSummary(@TempDir Path scratch) throws Exception {
        Workload.KnownGraph known =
                trial.workload().graphs().values().iterator().next();
        Path local = folder.resolve("workload/graphs").resolve(known.model()).resolveSibling("graph.aut.gz");
        try (var bytes = new GZIPInputStream(Files.newInputStream(local))) {
            String text = new String(bytes.readAllBytes(), StandardCharsets.UTF_8);
            Path same = Files.writeString(scratch.resolve("same.aut"), text);
            Path bent = Files.writeString(scratch.resolve("bent.aut"), text.replaceFirst("\", 1\\)", "\", 2)"));
            assertThat(known.summary().admits(GraphSummary.read(same).orElseThrow()))
                    .isTrue();
            assertThat(known.summary().admits(GraphSummary.read(bent).orElseThrow()))
                    .isFalse();
        }
    }

    @Test
    void aRevokedTokenThatWorksIsCaught() {
        assertCaught(
                Promise.REVOKED_FOR_GOOD,
                ofToken(0, Kind.CREATE_TOKEN, 201),
                ofToken(1, Kind.REVOKE_TOKENS, 200),
                ofToken(2, Kind.USE_TOKEN, 200));
    }

    @Test
    void aTokenThatAnEarlierRevocationEndsIsCaught() {
        assertCaught(
                Promise.TOKEN_HAS_ITS_RIGHTS,
                ofToken(0, Kind.REVOKE_TOKENS, 200),
                ofToken(1, Kind.CREATE_TOKEN, 201),
                ofToken(2, Kind.USE_TOKEN, 401));
    }

    @Test
    void aTokenThatMakesAnotherIsCaught() {
        assertCaught(Promise.TOKEN_HAS_ITS_RIGHTS, ofToken(0, Kind.CREATE_TOKEN, 201), ofToken(1, Kind.OVERSTEP, 201));
    }

    @Test
    void aVerdictOnPartialWorkIsCaught() {
        assertCaught(Promise.NO_PARTIAL_VERDICT, withReply(reply -> reply.put("status", "running")));
    }

    @Test
    void aChangedResultIsCaught() {
        assertCaught(Promise.RESULT_NEVER_CHANGES, withReply(reply -> reply.without("work")));
    }

    @Test
    void aLostResultIsCaught() {
        assertCaught(Promise.NOTHING_LOST, withReply(reply -> reply.removeAll().put("status", "queued")));
    }

    @Test
    void aLostJobIsCaught() {
        assertCaught(
                Promise.NOTHING_LOST,
                afterTheEnd(Kind.READ, complete().job(), 404, AuditJson.MAPPER.createObjectNode()));
    }

    @Test
    void aSecondJobForOneKeyIsCaught() {
        assertCaught(
                Promise.ONE_JOB_FOR_A_KEY,
                afterTheEnd(Kind.SUBMIT, "another", 201, AuditJson.MAPPER.createObjectNode()));
    }

    @Test
    void aSecondJobThatNoClientSawIsCaught() {
        Exchange list = record.getLast();
        ObjectNode reply = list.reply().deepCopy();
        reply.withArray("jobs").addObject().put("model", complete().submission().label());
        assertCaught(Promise.ONE_JOB_FOR_A_KEY, afterTheEnd(Kind.LIST, "", 200, reply));
    }

    @Test
    void aListThatShowsAnotherEndingIsCaught() {
        ObjectNode reply = record.getLast().reply().deepCopy();
        reply.path("jobs").forEach(job -> ((ObjectNode) job).put("status", "running"));
        assertCaught(Promise.RESULT_NEVER_CHANGES, afterTheEnd(Kind.LIST, "", 200, reply));
    }

    @Test
    void aJobThatNeverEndsIsCaught() {
        String job = complete().job();
        List<Exchange> doctored = record.stream()
                .filter(exchange -> !(exchange.showsEnd() && exchange.job().equals(job)))
                .toList();
        assertThat(HistoryRules.check(doctored)).extracting(Breach::promise).containsExactly(Promise.EVERY_JOB_ENDS);
    }

    @Test
    void aCounterexampleThatStopsShortIsCaught() throws Exception {
        Exchange finding = record.stream()
                .filter(exchange -> exchange.showsEnd() && exchange.reply().findValue("trace") != null)
                .findFirst()
                .orElseThrow();
        ObjectNode reply = finding.reply().deepCopy();
        ((ArrayNode) reply.findValue("trace")).removeAll();
        var doctored = new Exchange(Kind.READ, finding.submission(), finding.job(), "", 0, 0, 200, reply);
        assertThat(trial.judge(List.of(doctored)).breaches())
                .extracting(Breach::promise)
                .contains(Promise.COUNTEREXAMPLE_REPLAYS);
    }

    private static Exchange complete() {
        return first(exchange -> exchange.showsJob() && exchange.jobStatus().equals("complete"));
    }

    private static Exchange wholeExport() {
        return first(exchange -> exchange.reply().has("graph"));
    }

    private static Exchange first(Predicate<Exchange> wanted) {
        return record.stream()
                .filter(Exchange::succeeded)
                .filter(wanted)
                .findFirst()
                .orElseThrow();
    }

    private static Exchange ofToken(long time, Kind kind, int status) {
        var token = new AuditedSubmission("forged", "forger", "", Map.of());
        return new Exchange(kind, token, "", "doctored", time, time, status, AuditJson.MAPPER.createObjectNode());
    }

    private static Exchange withReply(UnaryOperator<ObjectNode> change) {
        Exchange shown = complete();
        return afterTheEnd(
                Kind.READ,
                shown.job(),
                shown.status(),
                change.apply(shown.reply().deepCopy()));
    }

    private static Exchange afterTheEnd(Kind kind, String job, int status, ObjectNode reply) {
        long end = record.getLast().repliedNanos();
        return new Exchange(kind, complete().submission(), job, "doctored", end + 1, end + 2, status, reply);
    }

    private static void assertCaught(Promise promise, Exchange... forged) {
        List<Exchange> doctored =
                Stream.concat(record.stream(), Stream.of(forged)).toList();
        assertThat(AuditVerdict.checkRules(trial.workload(), doctored))
                .extracting(Breach::promise)
                .contains(promise);
    }
}
