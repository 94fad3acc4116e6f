package org.reachline.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.reachline.catalog.protocol.Appointments;
import org.reachline.catalog.protocol.Group;
import org.reachline.platform.transport.Peer;
import org.reachline.testing.KnownIssue;

/** Each node is a letter, and a capital one runs on the machine of the small one. The first member leads. */
class MemberPlanTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            # claim                                       | members | appointed | displaced | quiet | gone | workers | next
            three do not grow                             | abc     | ''        | ''        | ''    | ''   | vwx     | ''
            a member in doubt is awaited                  | abc     | ''        | ''        | c     | ''   | v       | ''
            of three the silent member goes first         | abc     | ''        | ''        | c     | c    | v       | c
            then the stand-in comes                       | ab      | ''        | c         | ''    | ''   | v       | v
            to four the stand-in comes first              | abcd    | ''        | ''        | d     | d    | v       | v
            then the silent member goes                   | abcdv   | v         | ''        | d     | d    | ''      | d
            two of five are replaced one by one           | abce    | ''        | d         | e     | e    | vw      | v
            no stand-in is on the machine of a member     | abc     | ''        | ''        | c     | c    | AB      | ''
            a named member is never just removed          | abcde   | ''        | ''        | e     | e    | ''      | ''
            a lost stand-in goes without a successor      | abv     | v         | c         | v     | v    | ''      | v
            but no write comes to have fewer copies       | abcw    | w         | de        | w     | w    | ''      | ''
            a displaced member returns                    | abv     | v         | c         | ''    | ''   | c       | c
            but not while the majority would need it      | abv     | v         | c         | v     | ''   | c       | ''
            it comes before a worker                      | ab      | ''        | c         | ''    | ''   | vc      | c
            then the worker on its machine goes           | abzVWZ  | VWZ       | ''        | ''    | ''   | ''      | Z
            a grown catalog shrinks, its leader last      | vabcw   | vw        | ''        | ''    | ''   | ''      | w
            no live member goes while another is in doubt | abcv    | v         | ''        | c     | ''   | ''      | ''
            """)
    void theNextChangeIsRight(
            String claim,
            String members,
            String appointed,
            String displaced,
            String quiet,
            String gone,
            String workers,
            String next) {
        MemberPlan plan = new MemberPlan(
                new Group(peers(members)),
                new Appointments("", names(appointed), peers(displaced), null),
                members.substring(0, 1),
                names(quiet),
                names(gone),
                Set.of(),
                peers(workers));

        assertThat(plan.next(_ -> true).map(Peer::name).orElse("")).as(claim).isEqualTo(next);
    }

    @Test
    @KnownIssue(
            because = "a write would then have two copies, where five members promise three",
            failsWith = "the member to remove")
    void theLastStandInOfFiveIsReleasedWhenItStops() {
        MemberPlan plan = new MemberPlan(
                new Group(peers("abcw")),
                new Appointments("", names("w"), peers("de"), null),
                "a",
                Set.of(),
                Set.of(),
                names("w"),
                List.of());

        assertThat(plan.next(_ -> true)).as("the member to remove").isPresent();
    }

    @Test
    void theAppointedMembersThatARecoveryByAnEarlierReleaseHasNamedStayNamed() {
        Appointments noted = new Appointments("", names("vw"), peers("d"), null);

        assertThat(noted.among("recovered", new Group(peers("abcvw"))))
                .isEqualTo(new Appointments("recovered", names("vw"), List.of(), null));
        assertThat(noted.among("recovered", new Group(peers("avw"))).appointed())
                .isEmpty();
    }

    private static List<Peer> peers(String letters) {
        return letters.chars()
                .mapToObj(letter -> new Peer(
                        Character.toString(letter), "host", letter, Character.toString(Character.toLowerCase(letter))))
                .toList();
    }

    private static Set<String> names(String letters) {
        return peers(letters).stream().map(Peer::name).collect(Collectors.toSet());
    }
}
