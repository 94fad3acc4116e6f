package org.reachline.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.reachline.audit.Breach.Promise;
import org.reachline.audit.Exchange.Kind;

/** A short audit with each fault that needs no root, and doctored copies of its record, which must not pass. */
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
        Workload workload =
                Workload.generate(REACHLINE, folder.resolve("workload"), new Workload.Size(3, 10_000, 100_000), SEED);
        trial = new Trial(REACHLINE, workload, folder, SEED);
        Machines machines = new Machines.Shared();
        List<Fault> kinds = Fault.possibleOn(machines);
        stalls = trial.recordUnderFaults(machines, 4, kinds, 0, kinds.size());
        record = trial.readRecord();
    }

    @Test
    void everyPromiseIsKept() throws Exception {
        AuditVerdict verdict = trial.judge(record, List.of());
        assertThat(stalls).isEmpty();
        assertThat(verdict.breaches()).isEmpty();
        assertThat(verdict.counterexamples()).isPositive();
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
        reply.withArray("jobs").add(reply.path("jobs").get(0));
        assertCaught(Promise.ONE_JOB_FOR_A_KEY, afterTheEnd(Kind.LIST, "", 200, reply));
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
        assertThat(trial.judge(List.of(doctored), List.of()).breaches())
                .extracting(Breach::promise)
                .contains(Promise.COUNTEREXAMPLE_REPLAYS);
    }

    private static Exchange complete() {
        return record.stream()
                .filter(exchange -> exchange.jobStatus().equals("complete"))
                .findFirst()
                .orElseThrow();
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

    private static void assertCaught(Promise promise, Exchange forged) {
        List<Exchange> doctored =
                Stream.concat(record.stream(), Stream.of(forged)).toList();
        assertThat(Stream.concat(
                        AnswerRules.check(trial.workload(), doctored).stream(), HistoryRules.check(doctored).stream()))
                .extracting(Breach::promise)
                .contains(promise);
    }
}
