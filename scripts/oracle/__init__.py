"""A second implementation of the model language, for small models.

It follows docs/language.md and nothing else. Keep it so: where it differs from the product, the manual decides."""
