/** How every reader refuses a model: the error, the limits and the hints. */
package org.reachline.model.language.diagnostic;
