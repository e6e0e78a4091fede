"""The models and code lists behind riverbend.engine.synthetic."""
