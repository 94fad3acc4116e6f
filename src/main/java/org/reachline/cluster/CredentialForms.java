package org.reachline.cluster;

import java.util.regex.Pattern;
import org.reachline.platform.transport.Credentials;

/** Knows any token, any generated secret and any connection file, even a part of one, by their form. */
public final class CredentialForms {
    /** What is shown in place of a credential. */
    public static final String HIDDEN = "[hidden]";

    /** Up to 0.6.0, a generated secret had no prefix. A token ends in the same form. */
    private static final String SECRET = "\\p{XDigit}{64,}+";

    /** Base64 of PKCS #8, which has the version 0 behind a length of one to three bytes. */
    private static final String KEY = "M[\\w+/]{2,4}(?:CAQAw|AgEAM|[\\w+/]IBADA)[\\w+/\\\\]{40,}+";

    /** A shell may have dropped the quotes, or a template may have escaped them. */
    private static final String COLON = "[\\\\\"]*+\\s*+:\\s*+[\\\\\"]*+";

    private static final Pattern NAMED_SECRET =
            Pattern.compile(Pattern.quote(Credentials.SECRET_PREFIX) + SECRET + "|secret" + COLON + SECRET);
    private static final Pattern NAMED_KEY = Pattern.compile("privateKey" + COLON + "M[\\w+/\\\\]{60}");
    private static final Pattern BARE = Pattern.compile(KEY + "|" + SECRET);

    private CredentialForms() {}

    /** Tells whether a text holds what can only be a credential. */
    public static boolean occurIn(String text) {
        return Token.occursIn(text)
                || (text.contains("secret") && NAMED_SECRET.matcher(text).find())
                || (text.contains("privateKey") && NAMED_KEY.matcher(text).find());
    }

    /** Hides all that may be a secret, a token or a key, whatever surrounds it. */
    public static String hiddenIn(String message) {
        return BARE.matcher(message).replaceAll(HIDDEN);
    }
}
