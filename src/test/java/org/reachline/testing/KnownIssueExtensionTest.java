package org.reachline.testing;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noMethods;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.assertj.core.api.AbstractThrowableAssert;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.TestAbortedException;

class KnownIssueExtensionTest {
    private static final String MESSAGE = "2 to be less than: 1";

    @Test
    void theExpectedFailureSkipsTheTest() {
        assertThatJudging(() -> assertThat(2).isLessThan(1), MESSAGE)
                .isInstanceOf(TestAbortedException.class)
                .hasMessage("Known issue: a reason");
    }

    @Test
    void anotherFailureFailsItAndIsShown() {
        assertThatJudging(() -> assertThat(3).isLessThan(1), MESSAGE)
                .isInstanceOf(AssertionError.class)
                .cause()
                .hasMessageContaining("3");
    }

    @Test
    void passingFailsIt() {
        assertThatJudging(() -> {}, MESSAGE).isInstanceOf(AssertionError.class).hasMessageContaining("Remove its mark");
    }

    @Test
    void aTextThatAnyFailureMayHaveIsRefused() {
        assertThatJudging(() -> assertThat(2).isLessThan(1), "Expecting").isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aTestThatCannotRunHereIsSkippedForItsOwnReason() {
        assertThatJudging(() -> Assumptions.abort("no browser"), MESSAGE)
                .isInstanceOf(TestAbortedException.class)
                .hasMessage("no browser");
    }

    /** Pioneer's mark accepts any failure. */
    @Test
    void noTestHasAnotherMark() {
        noMethods()
                .should()
                .beAnnotatedWith(ExpectedToFail.class)
                .because("@KnownIssue names the failure to expect")
                .check(new ClassFileImporter()
                        .withImportOption(ImportOption.Predefined.ONLY_INCLUDE_TESTS)
                        .importPackages("org.reachline"));
    }

    private static AbstractThrowableAssert<?, ?> assertThatJudging(Runnable test, String failsWith) {
        return assertThatThrownBy(() -> KnownIssueExtension.judge(
                () -> {
                    test.run();
                    return null;
                },
                "a reason",
                failsWith));
    }
}
