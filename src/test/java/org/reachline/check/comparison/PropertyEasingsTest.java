package org.reachline.check.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.reachline.check.Finding;
import org.reachline.check.Findings;
import org.reachline.check.RevisionComparison;

/** An old property may not come to hold for nothing, or only on the paths that {@code fair} and {@code rare} leave. */
final class PropertyEasingsTest extends WithGate {
    private static final String LINE = """
            module Gripper(parts) { place idle = 1, trying, stock = parts, lit = 1  transition blink : lit[1, 1] -> lit
              transition ask : idle[1, 1] -> trying when stock  transition grip : trying[1, 2] -> idle  #retry
            }
            configuration A { instance gripper : Gripper(1)  #local
            }
            configuration B extends A { instance gripper : Gripper(2) }
            switch go : A -> B when gripper.idle  initial A  #top
            """;

    private static final String RETRY = "anytime transition slip : trying[1, 2] -> trying";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '#local' | gripper.trying leads to gripper.idle             | ''                          | ' in A and B'
            '#local' | gripper.ask leads to gripper.grip                | allow vacuous_property      | ' in A and B'
            '#local' | AG (gripper.trying implies not gripper.idle)     | allow vacuous_property in B | ' in A and B'
            '#top'   | gripper.trying leads to gripper.idle             | ''                          | ''
            '#top'   | AG (gripper.trying implies not gripper.idle)     | allow vacuous_property      | ''
            """)
    void aPropertyMayNotBecomeVacuous(String site, String formula, String allowance, String where) {
        String old = LINE.replace(site, "property grips : " + formula) + allowance;
        String starved = old.replace("stock = parts", "stock");

        gate.assertChecksLess(old, old.replace("trying[1, 2]", "trying[1, 3]"));
        gate.assertChecksLess(old, starved, "property grips is newly vacuous" + where);
        gate.assertChecksLess(starved, starved.replace("trying[1, 2]", "trying[1, 3]"));
    }

    @Test
    void aPropertyMayNotBecomeVacuousInOneOfItsModes() {
        String old = LINE.replace("#local", "property grips : gripper.trying leads to gripper.idle");

        gate.assertChecksLess(old, old.replace("Gripper(2)", "Gripper(0)"), "property grips is newly vacuous in B");
    }

    @Test
    void aNewPropertyMayBeVacuous() {
        gate.assertChecksLess(LINE, LINE + "property never : gripper.stock == 7 leads to gripper.idle");
    }

    @Test
    void aFailingPropertyThatBecomesVacuousIsNotFixed() {
        String old = LINE + "property grips : gripper.trying leads to gripper.idle within 1";

        RevisionComparison against =
                gate.compare(old, old.replace("stock = parts", "stock")).against();

        assertThat(against.fixed()).isEmpty();
        assertThat(against.unchecked()).containsExactly("grips");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '#local' | gripper.trying leads to gripper.idle           | ' in A and B'
            '#local' | AG (gripper.trying implies AF gripper.idle)    | ' in A and B'
            '#local' | gripper.ask leads to (AF gripper.idle) within 0 | ' in A and B'
            '#top'   | gripper.ask leads to gripper.grip              | ''
            '#top'   | AG (gripper.trying implies AF gripper.idle)    | ''
            """)
    void aPropertyMayGoOnNeedingFairnessButNotComeToNeedIt(String site, String formula, String where) {
        String old = LINE.replace(site, "property grips : " + formula) + "fair gripper.grip";
        String retrying = old.replace("#retry", RETRY);

        gate.assertChecksLess(old, old.replace("trying[1, 2]", "trying[1, 3]"));
        gate.assertChecksLess(old, retrying, "property grips newly needs 'fair' or 'rare'" + where);
        gate.assertChecksLess(retrying, retrying.replace("trying[1, 2]", "trying[1, 3]"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"#local", "#top"})
    void aNamedConditionHidesNoTrigger(String site) {
        String old = LINE.replace(site, "property grips : AG calm")
                + "condition calm = gripper.trying implies not gripper.idle";
        String starved = old.replace("stock = parts", "stock");

        assertThat(gate.compare(old, starved).against().weakened())
                .singleElement()
                .asString()
                .startsWith("property grips is newly vacuous");
        assertThat(Findings.of(gate.check(starved + " deny vacuous_property")))
                .extracting(Finding::rule)
                .containsOnly("vacuous_property");
    }
}
