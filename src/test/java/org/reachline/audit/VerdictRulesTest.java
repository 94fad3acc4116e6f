package org.reachline.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.audit.Breach.Promise;

/** The audit's rules for decided results and for verdicts that are shown early, on made-up records. */
class VerdictRulesTest {
    private static final String EXACT = """
            {status: "complete", states: 9, edges: 9, deadlock: false, warnings: [{kind: "NEVER_FIRES"}],
             configurations: [{name: "A", states: 9, edges: 9, deadlock: false, violated: ["safe"],
                               counterexamples: [{invariant: "safe"}]}],
             properties: [{name: "takt", configuration: "A", holds: true, value: 7, least: 3},
                          {name: "back", holds: false, counterexample: {}}]}""";
    private static final String DECIDED = """
            {status: "decided", warnings: [], unjudged_warnings: ["never_fires"],
             configurations: [{name: "A", entered: true, deadlock: false, violated: ["safe"],
                               counterexamples: [{invariant: "safe"}]}],
             properties: [{name: "takt", configuration: "A", holds: true, at_most: 8, at_least: 2},
                          {name: "back", holds: false, counterexample: {}}]}""";
    private static final Map<String, Object> TIME_LIMIT = Map.of("time_limit_seconds", 5);
    private static final Workload WORKLOAD = new Workload(Path.of(""), Map.of("model", json(EXACT)), Map.of());

    @Test
    void boundsThatHoldAndVerdictsThatStayAreRight() {
        List<Exchange> record = List.of(running("holding: [\"takt\"], findings: [\"A.safe\"]"), read(DECIDED));

        assertThat(AnswerRules.check(WORKLOAD, record)).isEmpty();
        assertThat(EarlyVerdictRules.check(WORKLOAD, record)).isEmpty();
        assertThat(EarlyVerdictRules.checkThatTheyStay(record)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            at_most: 8                 | at_most: 6
            at_most: 8                 | value: 8
            at_least: 2                | at_least: 4
            holds: false               | holds: true
            holds: true                | holds: false
            violated: ["safe"]         | violated: []
            deadlock: false            | deadlock: true
            deadlock: false            | deadlock: null
            warnings: [],              | deadlock: true,
            [{invariant: "safe"}]      | []
            counterexample: {}         | counterexample: null
            entered: true              | entered: false
            entered: true              | states: 8
            name: "takt"               | name: "other"
            ["never_fires"]            | []
            """)
    void aDecidedResultThatTheCountContradictsIsCaught(String right, String wrong) {
        assertThat(AnswerRules.check(WORKLOAD, List.of(read(DECIDED.replace(right, wrong)))))
                .extracting(Breach::promise)
                .contains(Promise.RIGHT_ANSWER);
    }

    @ParameterizedTest
    @CsvSource({"A, 0", "B, 1"})
    void aFindingMayBeMissingOnlyWhereItIsUndecided(String configuration, int breaches) {
        String result = DECIDED.replace("violated: [\"safe\"]", "violated: []")
                .replace("warnings: [],", "undecided: [{name: \"safe\", configuration: \"" + configuration + "\"}],");

        assertThat(AnswerRules.check(WORKLOAD, List.of(read(result)))).hasSize(breaches);
    }

    @Test
    void aBoundOnATimeThatHasNoneIsCaught() {
        assertThat(DecidedRules.check(read(DECIDED), json(EXACT.replace("value: 7,", ""))))
                .extracting(Breach::promise)
                .containsExactly(Promise.RIGHT_ANSWER);
    }

    @ParameterizedTest
    @CsvSource({"4.9, 1", "5.0, 0"})
    void aTimeLimitExcusesAMissingCountOnlyOnceItHasPassed(double seconds, int breaches) {
        String result = DECIDED.replace("warnings: [],", "work: {seconds: " + seconds + "},");

        assertThat(AnswerRules.check(WORKLOAD, List.of(read(TIME_LIMIT, result))))
                .hasSize(breaches);
    }

    @ParameterizedTest
    @CsvSource({"the time limit of 5 s has passed, 0", "gave up after repeated failures, 1"})
    void aTimeLimitExcusesNoOtherFailure(String error, int breaches) {
        Exchange end = read(TIME_LIMIT, "{status: \"failed\", error: \"" + error + "\"}");

        assertThat(AnswerRules.check(WORKLOAD, List.of(end))).hasSize(breaches);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            holding: ["back"]
            holding: ["safe"]
            findings: ["takt in A"]
            findings: ["deadlock in A"]
            """)
    void anEarlyVerdictThatTheCountContradictsIsCaught(String verdicts) {
        assertThat(EarlyVerdictRules.check(WORKLOAD, List.of(running(verdicts))))
                .extracting(Breach::promise)
                .containsExactly(Promise.RIGHT_ANSWER);
    }

    @Test
    void anEarlyPassThatEndsUndecidedIsCaught() {
        Exchange end = read(DECIDED.replace("warnings: [],", "undecided: [{name: \"takt\"}],"));

        assertThat(EarlyVerdictRules.checkThatTheyStay(List.of(running("holding: [\"takt\"]"), end)))
                .extracting(Breach::promise)
                .containsExactly(Promise.SHOWN_VERDICT_STAYS);
    }

    @Test
    void anEarlyPassOfAJobThatThenFailsAtItsTimeLimitIsCaught() {
        Exchange end = read("{status: \"failed\", error: \"the time limit of 5 s has passed\"}");

        assertThat(EarlyVerdictRules.checkThatTheyStay(List.of(running("holding: [\"takt\"]"), end)))
                .extracting(Breach::promise)
                .containsExactly(Promise.SHOWN_VERDICT_STAYS);
    }

    @ParameterizedTest
    @CsvSource({"150, 0", "149, 1"})
    void aRunningJobMayNotShowFewerPassesThanBefore(int passed, int breaches) {
        Exchange first = running("passed: 150");
        var later = new Exchange(
                first.kind(),
                first.submission(),
                first.job(),
                "node-2",
                30,
                40,
                200,
                running("passed: " + passed).reply());

        assertThat(EarlyVerdictRules.checkThatTheyStay(List.of(first, later))).hasSize(breaches);
    }

    private static Exchange running(String verdicts) {
        return read("{status: \"running\", progress: {verdicts: {" + verdicts + "}}}");
    }

    private static Exchange read(String reply) {
        return read(Map.of("verdicts_only", true), reply);
    }

    private static Exchange read(Map<String, Object> options, String reply) {
        var submission = new AuditedSubmission("one", "ada", "model", options);
        return new Exchange(Exchange.Kind.READ, submission, "j1", "node-1", 10, 20, 200, json(reply));
    }

    /** The names of fields need no quotes here. */
    private static JsonNode json(String text) {
        return AuditJson.reply(text.replaceAll("(\\w+):", "\"$1\":"));
    }
}
