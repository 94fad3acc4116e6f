package org.reachline.model.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.Property;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.expansion.ExpandedText;
import org.reachline.model.language.pnml.FormulaReader;
import org.reachline.model.language.text.PropertyResolver;
import org.reachline.testing.Models;

/** A formula file or a query means what it says of a net, or is refused. */
class PnmlQuestionsTest {
    private static final String UNTIL =
            "<all-paths><until><before><true/></before><reach><false/></reach>%s</until></all-paths>";
    private static final String COMPOSED = "F\u00f6rderer";
    private static final String DECOMPOSED = "Fo\u0308rderer";

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            <place-bound>a</place-bound> | bare text
            <place-bound><place>a</place> b</place-bound> | bare text
            <place-bound><place>a</place><name>b</name></place-bound> | <name>
            <place-bound><place>a<place>b</place></place></place-bound> | takes no operand
            <is-fireable/> | at least one operand
            <conjunction/> | at least one operand
            <deadlock><false/></deadlock> | takes no operand
            <is-fireable negated='true'><transition>t</transition></is-fireable> | an attribute
            """)
    void noPartOfAFormulaIsIgnored(String formula, String cause) {
        assertThatThrownBy(() -> read(file(formula)))
                .isInstanceOf(ModelException.class)
                .hasMessageContaining(cause);
    }

    @Test
    void aWeakUntilIsNotTakenForAStrongOne() {
        assertThat(read(file(UNTIL.formatted("<strength>strong</strength>")))
                        .getFirst()
                        .claim())
                .isEqualTo(read(file(UNTIL.formatted(""))).getFirst().claim());
        assertThatThrownBy(() -> read(file(UNTIL.formatted("<strength>weak</strength>"))))
                .hasMessageContaining("only a strong <until>");
    }

    @Test
    void aSecondDocumentIsNotIgnored() {
        assertThatThrownBy(() -> read(file("<true/>") + file("<false/>"))).hasMessageContaining("cannot read the XML");
    }

    @Test
    void aQueryNamesAPlaceHoweverItsAccentsAreEncodedUnlessThatIsAmbiguous() {
        assertThat(query(DECOMPOSED)).isEqualTo(query(COMPOSED));
        assertThatThrownBy(() -> query(COMPOSED + "'/><place id='" + DECOMPOSED))
                .hasMessageContaining("several places");
    }

    @Test
    void aFormulaMayListMoreTransitionsThanANodeHasRoomForInLabels() {
        int count = 100_000;
        String ids = "<transition>t</transition>\n".repeat(count);

        assertThat(read(file("<is-fireable>" + ids + "</is-fireable>"))).hasSize(1);
    }

    @Test
    void aPropertyThatWouldFillTheHeapIsRefusedWhileItIsRead() {
        String parts = "<b/>".repeat(1_900_000);

        assertThatThrownBy(() -> read(file("<true/>").replace("<b>note</b>", parts)))
                .hasMessageContaining("past the limit of 1,048,576 characters");
    }

    @Test
    void aFormulaMayHaveMoreOperatorsThanANodeHasRoomForInLabels() {
        String operands = "<negation><deadlock/></negation>".repeat(100_000);

        assertThat(((Claim.Holds) read(file("<conjunction>" + operands + "</conjunction>"))
                                .getFirst()
                                .claim())
                        .formula()
                        .parts())
                .hasSize(200_001);
    }

    private static Property query(String id) {
        return new PropertyResolver(Models.parse("<pnml><net id='n'><place id='" + id + "'/></net></pnml>"))
                .query(new ExpandedText(List.of(), Map.of()).query('"' + DECOMPOSED + '"'), ClaimScope.WHOLE_GRAPH);
    }

    private static String file(String formula) {
        return "<property-set><property><id>p</id><description>a <b>note</b></description><formula>" + formula
                + "</formula></property></property-set>";
    }

    private static List<Property> read(String file) {
        return FormulaReader.read(
                "f.xml", new ByteArrayInputStream(file.getBytes(UTF_8)), Models.parse(PnmlTest.SAMPLE));
    }
}
