package org.reachline.cluster.web;

/**
 * The reply to a request for a token.
 *
 * @param expires the date at which it ends, in ISO 8601
 */
public record IssuedToken(String token, String expires) {
    /** Leaves the token out, so that no log shows it. */
    @Override
    public String toString() {
        return "a token that expires at " + expires;
    }
}
