from tests.coordinator.court import court  # noqa: F401
